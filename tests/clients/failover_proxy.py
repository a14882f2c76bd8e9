"""An HTTP proxy that stands for a load balancer in front of the nodes, and that can kill a node at a chosen request."""

import http.client
import threading
from collections.abc import Callable, Iterator
from contextlib import contextmanager
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer
from urllib.parse import urlsplit

HOP_HEADERS = {"connection", "content-length", "expect", "host", "transfer-encoding"}


class ProxyHandler(BaseHTTPRequestHandler):
    protocol_version = "HTTP/1.1"

    def read_body(self):
        if "Transfer-Encoding" not in self.headers:
            return self.rfile.read(int(self.headers.get("Content-Length", 0)))
        body = b""
        while size := int(self.rfile.readline(), 16):
            body += self.rfile.read(size + 2)[:-2]
        self.rfile.readline()
        return body

    def forward_request(self):
        body = self.read_body()
        if self.command == "POST" and self.server.refusal_count > 0:
            self.server.refusal_count -= 1
            self.send_response(502)
            self.send_header("Content-Length", str(len(self.server.refusal_body)))
            self.end_headers()
            self.wfile.write(self.server.refusal_body)
            return
        headers = {name: value for name, value in self.headers.items() if name.lower() not in HOP_HEADERS}
        connection = http.client.HTTPConnection(urlsplit(self.server.upstream_url).netloc, timeout=30)
        try:
            connection.request(self.command, self.path, body, headers)
            response = connection.getresponse()
            response_body = response.read()
            if self.command == "POST":
                self.server.on_insert_response(response.status)
        except ConnectionError:
            self.close_connection = True
            return
        finally:
            connection.close()
        self.send_response(response.status)
        for name, value in response.getheaders():
            if name.lower() not in HOP_HEADERS:
                self.send_header(name, value)
        self.send_header("Content-Length", str(len(response_body)))
        self.end_headers()
        self.wfile.write(response_body)

    do_GET = do_POST = forward_request

    def log_message(self, *arguments):
        pass


@contextmanager
def run_proxy(upstream_url: str, on_insert_response: Callable[[int], None]) -> Iterator[ThreadingHTTPServer]:
    """If `on_insert_response` raises ConnectionError, the client's connection is closed without the response."""
    with ThreadingHTTPServer(("127.0.0.1", 0), ProxyHandler) as server:
        server.upstream_url = upstream_url
        server.refusal_count = 0  # This many inserts get 502, as if no node were reachable.
        server.refusal_body = b""
        server.on_insert_response = on_insert_response
        threading.Thread(target=server.serve_forever, daemon=True).start()
        try:
            yield server
        finally:
            server.shutdown()
