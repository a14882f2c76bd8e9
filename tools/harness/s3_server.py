"""SeaweedFS as a real S3 server, which checks signatures."""

import json
import shutil
import socket
import subprocess
from contextlib import contextmanager
from pathlib import Path
from typing import Iterator
from urllib.parse import urlencode
from xml.etree import ElementTree

from .commands import run_process
from .polling import wait_until

ACCESS_KEY, SECRET_KEY = "wintrail", "a/secret+with:symbols"
_SEAWEEDFS_DIRECTORY = Path(__file__).resolve().parents[2] / "build/seaweedfs"
_START_TIMEOUT_SECONDS = 90


def install_seaweedfs() -> str | None:
    """Returns the path of its program, or None if micromamba cannot install it from conda-forge."""
    path = shutil.which("weed") or str(_SEAWEEDFS_DIRECTORY / "bin/weed")
    if not shutil.which(path) and shutil.which("micromamba"):
        subprocess.run(["micromamba", "create", "--quiet", "--yes", "--prefix", _SEAWEEDFS_DIRECTORY, "--channel",
                        "conda-forge", "seaweedfs"], check=False)
    return shutil.which(path)


def _find_free_ports(count: int) -> list[int]:
    sockets = [socket.create_server(("127.0.0.1", 0)) for _ in range(count)]
    ports = [listener.getsockname()[1] for listener in sockets]
    for listener in sockets:
        listener.close()
    return ports


class S3Server:
    def __init__(self, url: str, process: subprocess.Popen[bytes]) -> None:
        self.url = url
        self.process = process
        self.environment = {"AWS_ENDPOINT_URL_S3": self.url, "AWS_ACCESS_KEY_ID": ACCESS_KEY, "AWS_SESSION_TOKEN": "",
                            "AWS_SECRET_ACCESS_KEY": SECRET_KEY, "AWS_REGION": "us-east-1", "no_proxy": "*"}

    def _run_curl(self, method: str, path: str, *flags: str) -> subprocess.CompletedProcess[str]:
        return run_process(["curl", "--silent", "--fail", "--fail-early", "--noproxy", "*", "--request", method,
                            "--aws-sigv4", "aws:amz:us-east-1:s3", "--user", f"{ACCESS_KEY}:{SECRET_KEY}",
                            "--header", "x-amz-content-sha256: UNSIGNED-PAYLOAD", *flags, self.url + path], check=False)

    def send_request(self, method: str, path: str, body: str = "") -> bool:
        """Returns whether it succeeded. `path` may have a range such as [1-9], for that many requests."""
        return self._run_curl(method, path, "--header", "content-type: text/plain",
                              "--data-binary", body).returncode == 0

    def list_objects(self) -> dict[str, int] | None:
        """Returns the size of each object by its key, or None if the server does not answer."""
        sizes: dict[str, int] = {}
        while True:
            result = self._run_curl("GET", f"/logs?{urlencode({'marker': max(sizes, default='')})}", "--max-time", "2")
            if result.returncode != 0:
                return None
            page = ElementTree.fromstring(result.stdout)
            sizes |= {entry.findtext("{*}Key", ""): int(entry.findtext("{*}Size", ""))
                      for entry in page.findall("{*}Contents")}
            if page.findtext("{*}IsTruncated") != "true":
                return sizes


@contextmanager
def run_s3_server(program: str, directory: Path, address: str = "127.0.0.1") -> Iterator[S3Server]:
    """The server has the bucket "logs". `program` is from install_seaweedfs."""
    configuration = directory / "s3.json"
    credentials = {"accessKey": ACCESS_KEY, "secretKey": SECRET_KEY}
    identity = {"name": "wintrail", "credentials": [credentials], "actions": ["Admin"]}
    configuration.write_text(json.dumps({"identities": [identity]}))
    names = [f"{role}.port{suffix}" for role in ["s3", "master", "volume", "filer"] for suffix in ["", ".grpc"]]
    ports = dict(zip(names, _find_free_ports(len(names))))
    command = [program, "server", f"-ip={address}", f"-dir={directory}", "-s3", "-s3.port.iceberg=0",
               f"-s3.config={configuration}", "-master.telemetry=false", "-master.volumeSizeLimitMB=100",
               "-volume.max=50", "-volume.minFreeSpace=0",
               f"-s3.localSocket={directory}/s3", f"-filer.localSocket={directory}/filer",
               *(f"-{name}={port}" for name, port in ports.items())]
    with (open(directory / "log", "w") as log,
          subprocess.Popen(command, cwd=directory, stdout=log, stderr=log) as process):
        try:
            server = S3Server(f"http://{address}:{ports['s3.port']}", process)
            wait_until(lambda: server.send_request("PUT", "/logs"), _START_TIMEOUT_SECONDS, "the bucket exists")
            wait_until(lambda: server.send_request("PUT", "/logs/probe", "x" * 10_000), _START_TIMEOUT_SECONDS,
                       "the server takes objects")
            yield server
        finally:
            process.kill()
