"""How and when an overloaded gateway refuses inserts."""

import resource
import socket
import time
from contextlib import ExitStack, closing, suppress
from urllib.parse import urlsplit

from known_bugs import expect_known_bug, known_bug
from local_cluster import LocalCluster

BASE_PORT = 12200
QUERY_CONNECTION_COUNT = 70
MAX_HANDSHAKE_COUNT = 4096
ACKNOWLEDGEMENT_LIMIT_SECONDS = 2.5
TLS_HANDSHAKE_RECORD_TYPE = b"\x16"


def insert_beside_pending_connections(tmp_path, first_bytes, retry_seconds=0):
    """Returns the status of an insert from a host with many query connections, or None without a response."""
    resource.setrlimit(resource.RLIMIT_NOFILE, (resource.getrlimit(resource.RLIMIT_NOFILE)[1],) * 2)
    options = ["--secure", "--shards", "1"]
    with LocalCluster(tmp_path, BASE_PORT, options, ["--header-timeout", "5m"]) as cluster, ExitStack() as connections:
        headers = {"Authorization": "Bearer " + cluster.read_token("admin")}
        for _ in range(QUERY_CONNECTION_COUNT):
            connection = connections.enter_context(closing(cluster.open_connection()))
            connection.request("GET", "/api/v1/query?query=%7B%7D&limit=1", headers=headers)
            response = connection.getresponse()
            assert response.status in (200, 503), response.read()
        url = urlsplit(cluster.get_process("node-0")["url"])
        for _ in range(MAX_HANDSHAKE_COUNT + 100):
            with suppress(ConnectionError):
                connections.enter_context(socket.create_connection((url.hostname, url.port))).sendall(first_bytes)
        deadline = time.monotonic() + retry_seconds
        while True:
            with suppress(OSError):
                return cluster.send_request("POST", "/api/v1/insert", b"line\n", headers).status
            if time.monotonic() >= deadline:
                return None
            time.sleep(0.1)


def test_insert_from_the_address_of_a_query_flood_gets_a_response(tmp_path):
    assert insert_beside_pending_connections(tmp_path, b"") in (200, 503)


@known_bug("a new connection for inserts is closed without a 503 while its address has a backlog of handshakes")
def test_insert_from_the_address_of_a_handshake_flood_gets_a_response(tmp_path):
    status = insert_beside_pending_connections(tmp_path, TLS_HANDSHAKE_RECORD_TYPE)
    with expect_known_bug():
        assert status in (200, 503)


@known_bug("the retries of an insert are closed too, for as long as its address has a backlog of handshakes")
def test_insert_from_the_address_of_a_handshake_flood_is_acknowledged_within_the_limit(tmp_path):
    status = insert_beside_pending_connections(tmp_path, TLS_HANDSHAKE_RECORD_TYPE, ACKNOWLEDGEMENT_LIMIT_SECONDS)
    with expect_known_bug():
        assert status == 200
