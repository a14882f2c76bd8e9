"""SeaweedFS as a real S3 server, which checks signatures."""

import json
import shutil
import socket
import subprocess
from contextlib import contextmanager

import pytest
from local_cluster import ROOT, wait_until

SEAWEEDFS_DIRECTORY = ROOT / "build/seaweedfs"
ACCESS_KEY, SECRET_KEY = "wintrail", "a/secret+with:symbols"


def install_seaweedfs():
    path = shutil.which("weed") or SEAWEEDFS_DIRECTORY / "bin/weed"
    if not shutil.which(path) and shutil.which("micromamba"):
        subprocess.run(["micromamba", "create", "--quiet", "--yes", "--prefix", SEAWEEDFS_DIRECTORY, "--channel",
                        "conda-forge", "seaweedfs"], check=False)
    if not shutil.which(path):
        pytest.skip("SeaweedFS is not installed, and micromamba could not install it from conda-forge")
    return path


def find_free_ports(count):
    sockets = [socket.create_server(("127.0.0.1", 0)) for _ in range(count)]
    ports = [listener.getsockname()[1] for listener in sockets]
    for listener in sockets:
        listener.close()
    return ports


class S3Server:
    def __init__(self, port):
        self.url = f"http://127.0.0.1:{port}"
        self.environment = {"AWS_ENDPOINT_URL_S3": self.url, "AWS_ACCESS_KEY_ID": ACCESS_KEY, "AWS_SESSION_TOKEN": "",
                            "AWS_SECRET_ACCESS_KEY": SECRET_KEY, "AWS_REGION": "us-east-1", "no_proxy": "*"}

    def send_request(self, method, path, body=""):
        """Returns whether it succeeded. `path` may have a range such as [1-9], for that many requests."""
        command = ["curl", "--silent", "--fail", "--fail-early", "--noproxy", "*", "--request", method,
                   "--aws-sigv4", "aws:amz:us-east-1:s3", "--user", f"{ACCESS_KEY}:{SECRET_KEY}",
                   "--header", "x-amz-content-sha256: UNSIGNED-PAYLOAD", "--header", "content-type: text/plain",
                   "--data-binary", body, self.url + path]
        return subprocess.run(command, stdout=subprocess.DEVNULL, check=False).returncode == 0


@contextmanager
def run_s3_server(directory):
    """It has the bucket "logs"."""
    configuration = directory / "s3.json"
    credentials = {"accessKey": ACCESS_KEY, "secretKey": SECRET_KEY}
    identity = {"name": "wintrail", "credentials": [credentials], "actions": ["Admin"]}
    configuration.write_text(json.dumps({"identities": [identity]}))
    names = [f"{role}.port{suffix}" for role in ["s3", "master", "volume", "filer"] for suffix in ["", ".grpc"]]
    ports = dict(zip(names, find_free_ports(len(names))))
    command = [install_seaweedfs(), "server", "-ip=127.0.0.1", f"-dir={directory}", "-s3", "-s3.port.iceberg=0",
               f"-s3.config={configuration}", "-master.telemetry=false", "-master.volumeSizeLimitMB=100",
               "-volume.max=50", "-volume.minFreeSpace=0",
               f"-s3.localSocket={directory}/s3", f"-filer.localSocket={directory}/filer",
               *(f"-{name}={port}" for name, port in ports.items())]
    with (open(directory / "log", "w") as log,
          subprocess.Popen(command, cwd=directory, stdout=log, stderr=log) as process):
        try:
            server = S3Server(ports["s3.port"])
            wait_until(lambda: server.send_request("PUT", "/logs"), "the bucket exists")
            wait_until(lambda: server.send_request("PUT", "/logs/probe", "x" * 10_000), "the server takes objects")
            yield server
        finally:
            process.kill()
