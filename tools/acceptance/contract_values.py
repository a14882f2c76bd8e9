"""Values that an encoding may pack or index come back byte for byte and are found, in parts of every age and size."""

import collections
import dataclasses
import json
import random
import time
import uuid
from typing import Any, Callable

from harness import poll_until

from .batches import encode_lines
from .deployment import CLUSTER_FORMAT_VERSION
from .local_cluster import LocalCluster
from .scenario import Environment, register_on_request, register_scenario

_FLAGS = "--merge-fan-in 3 --part-interval 20ms", "--shards 1"
_FAMILIES: dict[str, Callable[[random.Random], str]] = {
    "padded": lambda generator: f"ord-{generator.randrange(3000):0{generator.choice([1, 5, 6])}d}",
    "zeros": lambda generator: "0" * generator.randrange(4) + str(generator.randrange(40)),
    "hex": lambda generator: f"req_{generator.getrandbits(generator.choice([4, 28, 32, 60])):x}",
    "hex_prefix": lambda generator: f"deadbeef00{generator.randrange(5000):x}",
    "prefix_only": lambda generator: "pod-7f" + "0a1f"[:generator.randrange(5)],
    "upper": lambda generator: f"ID{generator.getrandbits(32):08X}",
    "unicode": lambda generator: f"订单{generator.choice('一丁七')}{generator.randrange(900):03d}",
    "long_prefix": lambda generator: "arn:" + "region/" * 40 + f"{generator.getrandbits(40):010x}",
    "uuid": lambda generator: str(uuid.UUID(int=generator.getrandbits(128))),
    "recurring": lambda generator: f"{generator.randrange(1, 60) * 0x1234567890abcdef1:032x}",
    "trace": lambda generator: f"{generator.getrandbits(generator.choice([40, 128])):032x}",
    "address": lambda generator: (
        f"10.0.{generator.randrange(4)}.{generator.randrange(256):0{generator.choice([1, 3])}}"),
    "decimal": lambda generator: f"{generator.uniform(-2, 2):.{generator.choice([0, 2, 2, 3])}f}",
    "large": lambda generator: str(generator.choice([2**63, 10**19, 2**64]) + generator.randrange(-20, 20)),
    "time": lambda generator: f"2027-01-08T02:{generator.randrange(60):02d}:00.{generator.randrange(1000):03d}Z"}
_OUTLIERS = ["0", "00", "ord-", "req_", "req_G", "deadbeef0", "REQ_1f", "f", "-", "ord-1 "]


def _create_line(generator: random.Random, nanoseconds: int) -> dict[str, Any]:
    """`values` holds what queries must find: as fields, in a JSON message or in a logfmt message."""
    form, outlier_rate = generator.choice(["fields", "json", "logfmt"]), generator.choice([0, 0, 0.002])
    values = {name: generator.choice(_OUTLIERS) if generator.random() < outlier_rate else create(generator)
              for name, create in _FAMILIES.items() if generator.random() < 0.9}
    values["copy"] = values.get("hex", "none")
    if generator.random() < 0.02:
        values.update({f"wide{generator.randrange(400)}": f"w-{generator.randrange(50):03d}" for _ in range(150)})
    trace = "".join(f"\n\tat com.shop.Handler{generator.randrange(30)}.run(Handler.java:{generator.randrange(9)})"
                    for _ in range(generator.choice([0] * 9 + [40])))
    event = {"fields": {"message": f"served {values['copy']} for {values.get('padded')}{trace}", **values},
             "json": {"message": json.dumps(values, ensure_ascii=False)},
             "logfmt": {"message": " ".join(f'{name}="{value}"' if " " in value else f"{name}={value}"
                                            for name, value in values.items())}}[form]
    return {"timestamp": nanoseconds, "values": values, "event": {"service": f"{form}-{outlier_rate}", **event}}


def _insert_lines(cluster: LocalCluster, generator: random.Random, lines: list[dict[str, Any]]) -> None:
    for line_count in [3, 6000, 40, 1, 9000, 300, 2000, 3, 5000]:
        start = lines[-1]["timestamp"] if lines else time.time_ns() - 600 * 10**9
        batch = [_create_line(generator, start + 1000 * (index + 1)) for index in range(line_count)]
        cluster.insert(encode_lines([{"timestamp": line["timestamp"], **line["event"]}
                                     for line in batch])).require_success()
        lines += batch


def _check_service(cluster: LocalCluster, generator: random.Random, lines: list[dict[str, Any]], stage: str) -> None:
    service = lines[0]["event"]["service"]
    selector, form = f'{{service="{service}"}}', service.split("-")[0]
    selection, actual = selector if form == "fields" else f"{selector} | {form}", cluster.read_lines(selector)
    cluster.expect_equal("IN9", f"lines of {service} {stage}", [len(actual), [
        [line, expected["event"]] for line, expected in zip(actual, lines)
        if {**line, "timestamp": 0, "level": 0} != {**expected["event"], "timestamp": 0, "level": 0}][:1]],
        [len(lines), []])
    texts = [[line["event"]["message"], *(line["values"].values() if form == "fields" else [])] for line in lines]
    for name in [*_FAMILIES, "copy", "wide7", "wide399"]:
        counts = collections.Counter(line["values"][name] for line in lines if name in line["values"])
        if 0 < len(counts) < 400:
            answer = cluster.query(f'sum by ({name}) (count_over_time({selection} | {name} != "" [1h]))').parse_json()
            cluster.expect_equal("IN9", f"counts of {service} by {name} {stage}", {
                series["labels"][name]: series["values"][0][1] for series in answer["series"]}, dict(counts))
        for value in generator.sample(sorted(counts), min(3, len(counts))):
            part = value[generator.randrange(len(value)):][:generator.choice([3, 9, 40])]
            expected_counts = {
                f'{selection} | {name} = "{value}"': counts[value],
                f'{selection} | {name} = "{value[:-1]}0"': counts[f"{value[:-1]}0"],
                f'{selection} | {name} =~ `\\Q{value[:-1]}\\E.+`': sum(
                    count for other, count in counts.items() if other.startswith(value[:-1]) and other != value[:-1]),
                f'{selector} |= "{value}"': sum(value in text[0] for text in texts),
                f'{selector} |= "{part}"': sum(part in text[0] for text in texts),
                f'{selector} |= any_field("{value}")': sum(value in "\0".join(text) for text in texts)}
            cluster.expect_equal("IN9", f"wrong counts {stage}", [
                [query, actual_count, count] for query, count in expected_counts.items()
                if (actual_count := cluster.count_lines(query)) != count], [])


def _check_ids(cluster: LocalCluster, generator: random.Random, lines: list[dict[str, Any]], stage: str) -> None:
    """A search for a whole word uses the id index."""
    for name in ["trace", "recurring"]:
        counts = collections.Counter(line["values"].get(name, "") for line in lines)
        words = sorted(word for word in counts if len(word) == 32)
        cluster.expect_equal("IN9", f"ids of {name} with a wrong count {stage}", [
            word for word in generator.sample(words, min(300, len(words)))
            if cluster.count_lines(f"{{}} |~ any_field(`\\b{word}\\b`)") != counts[word]], [])


def _check_lines(cluster: LocalCluster, generator: random.Random, lines: list[dict[str, Any]], stage: str) -> None:
    for service in sorted({line["event"]["service"] for line in lines}):
        _check_service(cluster, generator, [line for line in lines if line["event"]["service"] == service], stage)
    _check_ids(cluster, generator, lines, stage)


def _wait_for_merges(cluster: LocalCluster) -> None:
    cluster.post("/api/v1/admin/merges/resume", b"")
    cluster.expect_at_most("CHECKER", "seconds until the parts are merged", poll_until(
        lambda: (cluster.get_status()["shards"][0]["part_count"] or 99) < 8, 60), 60)


def _read_packed_values(environment: Environment, first_environment: Environment) -> None:
    cluster, generator = LocalCluster(first_environment, *_FLAGS), random.Random(environment.seed)
    lines: list[dict[str, Any]] = []
    _insert_lines(cluster, generator, lines)
    _wait_for_merges(cluster)
    cluster.post("/api/v1/admin/merges/pause", b"")
    _insert_lines(cluster, generator, lines)
    cluster.run_cluster_command("down")
    cluster = LocalCluster(environment, *_FLAGS)
    cluster.expect_at_most("OP30", "seconds until the newest format version", poll_until(
        lambda: cluster.get_status().get("format_version") == CLUSTER_FORMAT_VERSION, 60), 60)
    _check_lines(cluster, generator, lines, "after the restart")
    _insert_lines(cluster, generator, lines)
    _wait_for_merges(cluster)
    _check_lines(cluster, generator, lines, "after merges")
    # A deletion rewrites even those parts that no merge selects.
    scope = cluster.post("/api/v1/admin/delete", b"", query="{}", dry_run="true").parse_json()["scope"]
    cluster.post("/api/v1/admin/delete", b"", query='{} |= "ord-0001"', start=str(lines[0]["timestamp"]),
                 end=str(time.time_ns()), scope=scope).require_success()
    cluster.expect_at_most("DEL2", "seconds until the deletion is complete", poll_until(lambda: all(
        deletion["state"] != "hidden" for deletion in cluster.client.get(
            cluster.urls[0], "/api/v1/admin/deletions").parse_json()["deletions"]), 120), 120)
    _check_lines(cluster, generator, [line for line in lines if "ord-0001" not in line["event"]["message"]],
                 "after a deletion")


@register_scenario
def read_packed_values(environment: Environment) -> None:
    _read_packed_values(environment, environment)


@register_on_request
def upgrade_packed_values(environment: Environment) -> None:
    if environment.previous_binary is None:
        raise RuntimeError("this scenario needs --previous-binary")
    _read_packed_values(environment, dataclasses.replace(environment, binary=environment.previous_binary))
