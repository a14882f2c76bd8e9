"""A silent resend would hide a failed request from the checkers."""

import threading
from http.server import BaseHTTPRequestHandler, HTTPServer

import pytest
from harness import HttpClient


@pytest.mark.parametrize("is_pooled, method, expected_status, expected_count",
                         [(False, "GET", 0, 2), (False, "POST", 0, 2), (True, "POST", 0, 2), (True, "GET", 200, 3)])
def test_only_a_pooled_get_is_resent(is_pooled, method, expected_status, expected_count):
    paths = []

    class Handler(BaseHTTPRequestHandler):
        def do_GET(self):
            paths.append(self.path)
            self.close_connection = len(paths) > 1
            self.wfile.write(b"" if len(paths) == 2 else b"HTTP/1.1 200 OK\r\nContent-Length: 0\r\n\r\n")

        do_POST = do_GET

    with HTTPServer(("127.0.0.1", 0), Handler) as server:
        threading.Thread(target=server.serve_forever, daemon=True).start()
        client, url = HttpClient(timeout=60, is_pooled=is_pooled), f"http://127.0.0.1:{server.server_port}"
        statuses = [client.send(method, url, "/").status for _ in range(2)]
        server.shutdown()
    assert (statuses, len(paths)) == ([200, expected_status], expected_count)
