"""A cluster from `wintrail cluster up` on loopback, with shortcuts for the checks of single requests."""

import json
import socket
import subprocess
import urllib.parse
from typing import Any, Mapping

from harness import LoopbackCluster, Response

from .client import Client
from .scenario import Environment

ALL_TIME = {"start": "1971-01-01T00:00:00Z", "end": "2200-01-01T00:00:00Z"}


class LocalCluster(LoopbackCluster):
    def __init__(self, environment: Environment, node_flags: str = "", cluster_flags: str = "") -> None:
        super().__init__(environment.binary, environment.scratch_directory / "cluster")
        self.client = Client()
        self.expect_equal = environment.recorder.expect_equal
        self.expect_at_most = environment.recorder.expect_at_most
        self.expect_at_least = environment.recorder.expect_at_least
        node_flags += "" if "--threads" in node_flags else " --threads 2"
        self.start_all(*cluster_flags.split(), "--", *node_flags.split())
        self.urls = self.list_urls()

    def get_status(self, node: int = 0) -> dict[str, Any]:
        return dict(self.client.get(self.urls[node], "/api/v1/status").parse_json())

    def open_socket(self) -> socket.socket:
        return socket.create_connection(("127.0.0.1", urllib.parse.urlsplit(self.urls[0]).port or 0), timeout=15)

    def post(self, path: str, body: bytes, headers: Mapping[str, str] | None = None, node: int = 0,
             **parameters: str) -> Response:
        return self.client.send("POST", self.urls[node], f"{path}?{urllib.parse.urlencode(parameters)}".rstrip("?"),
                                body, headers, timeout=40)

    def insert(self, body: bytes, headers: Mapping[str, str] | None = None, node: int = 0,
               **parameters: str) -> Response:
        return self.post("/api/v1/insert", body, headers, node, **parameters)

    def query(self, query: str, **parameters: Any) -> Response:
        return self.client.get(self.urls[1], "/api/v1/query", timeout=40, query=query, **parameters)

    def read_lines(self, query: str, **parameters: Any) -> list[dict[str, Any]]:
        """Returns the lines oldest first, or the error in place of a line."""
        response = self.query(query, **{**ALL_TIME, "limit": 100000, "direction": "forward", **parameters})
        return list(response.parse_json()["lines"]) if response.status == 200 else [response.get_error()]

    def read_service(self, service: str) -> list[dict[str, Any]]:
        return self.read_lines(f"{{service={json.dumps(service, ensure_ascii=False)}}}")

    def count_lines(self, selector: str) -> int:
        response = self.query(f"sum(count_over_time({selector}[1h]))")
        if response.status != 200:
            raise RuntimeError(f"counting {selector} got {response.status} {response.get_error()}")
        return sum(series["values"][0][1] for series in response.parse_json()["series"])

    def run_client(self, *arguments: str, stdin: bytes = b"") -> subprocess.CompletedProcess[bytes]:
        return subprocess.run([self.binary, *arguments], input=stdin, capture_output=True, timeout=150,
                              env={"WINTRAIL_URL": ",".join(self.urls)})
