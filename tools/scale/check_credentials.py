#!/usr/bin/python3
"""Check that every port of a running cluster refuses missing and wrong credentials, and accepts the right ones."""

import argparse
import socket
import ssl
import sys
import tomllib
from collections.abc import Iterator
from dataclasses import dataclass
from pathlib import Path

sys.path.append(str(Path(__file__).resolve().parents[1]))
from harness import make_tls_context  # noqa: E402

TIMEOUT_SECONDS = 3
# Method, path and the right that the request needs.
CLIENT_REQUESTS = [("POST", "/api/v1/insert", "insert"), ("POST", "/loki/api/v1/push", "insert"),
                   ("POST", "/_bulk", "insert"), ("POST", "/v1/logs", "insert"),
                   ("GET", "/api/v1/query?query=%7B%7D", "query"), ("GET", "/loki/api/v1/labels", "query"),
                   ("GET", "/api/v1/status", "query"), ("GET", "/api/v1/shards/0", "query"),
                   ("GET", "/metrics", "query"), ("POST", "/api/v1/admin/merges/resume", "admin")]


@dataclass
class Check:
    description: str
    outcome: str
    has_passed: bool


def send_request(address: str, context: ssl.SSLContext | None, request: str) -> str:
    """Return the HTTP status code, "open" if the server keeps the connection without a response, or "closed"."""
    host, _, port = address.rpartition(":")
    with socket.create_connection((host, int(port)), TIMEOUT_SECONDS) as plain_connection:
        try:
            connection = context.wrap_socket(plain_connection, server_hostname=host) if context else plain_connection
            with connection:
                connection.sendall(request.encode())
                response = connection.recv(4096)
        except TimeoutError:
            return "open"
        except OSError:
            return "closed"
    if response.startswith(b"HTTP/"):
        return response.split()[1].decode()
    # Without TLS, the only valid response is a TLS alert record.
    return "open" if response and (context or response[0] != 0x15) else "closed"


def format_request(address: str, method: str, path: str, secret: str | None = None) -> str:
    authorization = f"Authorization: Bearer {secret}\r\n" if secret else ""
    return f"{method} {path} HTTP/1.1\r\nHost: {address}\r\n{authorization}Content-Length: 0\r\n\r\n"


def read_secret(config_directory: Path, right: str) -> str:
    return (config_directory / f"{right}.token").read_text().strip()


def check_client_port(address: str, config_directory: Path, foreign_directory: Path) -> Iterator[Check]:
    context = make_tls_context(config_directory / "ca.pem")
    outcome = send_request(address, None, format_request(address, "GET", "/api/v1/status"))
    yield Check("no TLS", outcome, outcome in ("closed", "400"))
    for method, path, right in CLIENT_REQUESTS:
        other_right = "insert" if right == "query" else "query"
        for label, secret, expected in [("no token", None, "401"),
                                        ("another cluster's token", read_secret(foreign_directory, "admin"), "401"),
                                        (f"{other_right} token", read_secret(config_directory, other_right), "403")]:
            outcome = send_request(address, context, format_request(address, method, path, secret))
            yield Check(f"{path} with {label}", outcome, outcome == expected)
        secret = read_secret(config_directory, right)
        outcome = send_request(address, context, format_request(address, method, path, secret))
        yield Check(f"{path} with {right} token", outcome, outcome.isdigit() and outcome not in ("401", "403"))


def check_mutual_tls_port(address: str, speaks_http: bool, config_directory: Path,
                          foreign_directory: Path) -> Iterator[Check]:
    request = format_request(address, "GET", "/version")
    outcome = send_request(address, None, request)
    yield Check("no TLS", outcome, outcome in ("closed", "400"))
    for label, directory, expected in [("no certificate", None, "closed"),
                                       ("another cluster's certificate", foreign_directory / "node-0", "closed"),
                                       ("a node's certificate", config_directory / "node-0",
                                        "200" if speaks_http else "open")]:
        context = make_tls_context(config_directory / "ca.pem", directory)
        outcome = send_request(address, context, request if speaks_http else "")
        yield Check(label, outcome, outcome == expected)


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("config_directory", type=Path, help="of the running cluster")
    parser.add_argument("foreign_directory", type=Path, help="of another `cluster init`; supplies wrong credentials")
    arguments = parser.parse_args()
    directories = arguments.config_directory, arguments.foreign_directory
    check_count = failure_count = 0
    for config_file in sorted(arguments.config_directory.glob("*/config.toml")):
        config = tomllib.loads(config_file.read_text())
        is_coordinator = config["name"].startswith("coordinator")
        client_address, peer_address = config["advertise_url"].partition("://")[2], config["peer_advertise"]
        client_checks = (check_mutual_tls_port(client_address, True, *directories) if is_coordinator
                         else check_client_port(client_address, *directories))
        peer_checks = check_mutual_tls_port(peer_address, is_coordinator, *directories)
        for address, checks in [(client_address, client_checks), (peer_address, peer_checks)]:
            for check in checks:
                check_count += 1
                if not check.has_passed:
                    failure_count += 1
                    print(f"FAILED {config['name']} {address}: {check.description}: {check.outcome}")
    print(f"{check_count} checks, {failure_count} failed")
    return 1 if failure_count or not check_count else 0


if __name__ == "__main__":
    sys.exit(main())
