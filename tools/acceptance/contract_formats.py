"""Stored and transmitted bytes of a newer version, built from the layouts in the manual, must be refused."""

import functools
import re
import socket
import struct
import time
from pathlib import Path
from typing import Callable

import xxhash

from harness import poll_until, run_command

from .contract_protocols import encode_varint
from .deployment import CLUSTER_FORMAT_VERSION
from .local_cluster import LocalCluster
from .scenario import Environment, register_scenario

_NODES = ["node-0", "node-1", "node-2"]
_PART_FORMAT_VERSION = 2
_LINE_COUNT = 3
_RECORD_HEADER_SIZE = 12
_TRAILER_SIZE = 16
_HELLO, _WELCOME, _ERROR = 1, 2, 7


def _compute_checksum(content: bytes, mask: int = 0) -> bytes:
    return struct.pack("<Q", xxhash.xxh3_64_intdigest(content) ^ mask % 2**64)


def _set_record_version(content: bytes, version: int, record_index: int) -> bytes:
    offsets = [0]
    while offsets[-1] < len(content) and (length := struct.unpack_from("<I", content, offsets[-1] + 8)[0]):
        offsets.append(offsets[-1] + _RECORD_HEADER_SIZE + length)
    start, end = list(zip(offsets, offsets[1:]))[record_index]
    rest = content[start + 8:start + _RECORD_HEADER_SIZE] + bytes([version]) + content[start + 13:end]
    return content[:start] + _compute_checksum(rest) + rest + content[end:]


def _set_footer_version(content: bytes, version: int) -> bytes:
    salt, size = struct.unpack("<QI", content[-_TRAILER_SIZE:-4])
    start = len(content) - _TRAILER_SIZE - size
    payload = bytes([version]) + content[start + 1:-_TRAILER_SIZE - 8]
    return content[:start] + payload + _compute_checksum(payload, start + salt) + content[-_TRAILER_SIZE:]


def _read_logs(cluster: LocalCluster) -> str:
    return "".join(path.read_text() for path in sorted(cluster.directory.glob("logs/node-0*")))


def _refuse_files(environment: Environment, pattern: str, set_version: Callable[[bytes, int], bytes],
                  version: int = 1, cause: str = "version", has_store: bool = True) -> None:
    """All three nodes are downgraded, and then upgraded again: they must say why they refuse, and destroy nothing."""
    cluster = LocalCluster(environment, "", "--shards 1")
    for _ in range(_LINE_COUNT):
        cluster.insert(b"line\n")
    time.sleep(3)
    cluster.run_cluster_command("stop", *_NODES)
    originals = {path: path.read_bytes() for path in cluster.directory.glob(f"node-*/{pattern}")}
    cluster.expect_equal("CHECKER", f"{pattern} has the documented layout", bool(originals) and all(
        set_version(content, version) == content for content in originals.values()), True)
    newer = {path: set_version(content, version + 1) for path, content in originals.items()}
    for path, content in newer.items():
        path.write_bytes(content)
    if not has_store:
        cluster.run_cluster_command("down")
    log_size = len(_read_logs(cluster))
    for name in _NODES:
        cluster.run_cluster_command("start", name, check=False)
    time.sleep(5)
    response = cluster.query("{}")
    cluster.expect_equal("OP19", f"a query over a newer {pattern} is refused: {response.body[:300]!r}",
                         response.status != 200, True)
    time.sleep(5)
    messages = _read_logs(cluster)[log_size:] + response.body.decode()
    cluster.expect_equal("OP19", f"{cause} is named: {messages[-3000:]}", cause in messages, True)
    cluster.run_cluster_command("down")
    cluster.expect_equal("OP19", "newer files that were changed or deleted", [
        str(path) for path, content in newer.items() if not path.exists() or path.read_bytes() != content], [])
    for path, content in originals.items():
        if path.exists() and path.read_bytes() == newer[path]:
            path.write_bytes(content)
    cluster.run_cluster_command("up", "--detach")
    cluster.expect_at_most("OP19", "seconds until the lines are back",
                           poll_until(lambda: len(cluster.read_lines("{}")) == _LINE_COUNT, 30), 30)


@register_scenario
def refuse_newer_parts(environment: Environment) -> None:
    """The log keeps the checksum of the original file, so a node rightly calls the changed one damaged."""
    _refuse_files(environment, "shards/0/*.part", _set_footer_version, _PART_FORMAT_VERSION, cause="damaged")


@register_scenario
def refuse_newer_log_header(environment: Environment) -> None:
    _refuse_files(environment, "shards/0/log", functools.partial(_set_record_version, record_index=0))


@register_scenario
def refuse_newer_log_entry(environment: Environment) -> None:
    _refuse_files(environment, "shards/0/log", functools.partial(_set_record_version, record_index=-1))


@register_scenario
def refuse_newer_cluster_map(environment: Environment) -> None:
    """The file is a copy of the store's map, and is needed only while the store is down."""
    _refuse_files(environment, "cluster_map", functools.partial(_set_record_version, record_index=0),
                  CLUSTER_FORMAT_VERSION, has_store=False)


def _read_setting(config: Path, key: str) -> str:
    return str(re.findall(rf"^{key} *= *\[? *[\"']([^\"']+)", config.read_text(), re.MULTILINE)[0])


def _send_hello(config: Path, version: int) -> tuple[int, bytes]:
    """Returns the kind and payload of the frame with which node 0 answers a caller that claims to be node 1."""
    fields = b"".join(map(encode_varint, [version, int(_read_setting(config, "cluster_id"), 16), 1, 0, 0, version]))
    payload = struct.pack("<I", len(fields)) + fields
    header = struct.pack("<IBBHQ", len(payload), _HELLO, 0, 0, 0) + _compute_checksum(payload)
    host, port = _read_setting(config, "peer_listen").split(":")
    with socket.create_connection((host, int(port)), timeout=5) as connection, connection.makefile("rb") as stream:
        connection.sendall(header + _compute_checksum(header) + payload)
        size, kind = struct.unpack_from("<IB", stream.read(32))
        return kind, stream.read(size)


@register_scenario
def refuse_newer_peer_and_store(environment: Environment) -> None:
    cluster = LocalCluster(environment, "", "--shards 1")
    config = cluster.directory / "config/node-0/config.toml"
    poll_until(lambda: cluster.get_status()["format_version"] == CLUSTER_FORMAT_VERSION, 10)
    cluster.expect_equal("CHECKER", "the answer to a current Hello",
                         _send_hello(config, CLUSTER_FORMAT_VERSION)[0], _WELCOME)
    for version in [CLUSTER_FORMAT_VERSION - 1, CLUSTER_FORMAT_VERSION + 1]:
        kind, payload = _send_hello(config, version)
        cluster.expect_equal("OP19", f"the answer to a Hello of version {version}: {payload!r}",
                             [kind, b"version" in payload], [_ERROR, True])
    cluster.insert(b"line\n")
    etcdctl = ["etcdctl", "--endpoints", _read_setting(config, "store_endpoints")]

    def get_head() -> str:
        return run_command(*etcdctl, "get", "--prefix", "/wintrail/head/").strip()

    key, head = get_head().splitlines()
    run_command(*etcdctl, "put", key, "2" + head[1:])
    response = cluster.insert(b"line\n")
    cluster.expect_equal("OP19", f"an insert under a newer head: {response.body!r}", [response.status, get_head()],
                         [503, f"{key}\n2{head[1:]}"])
