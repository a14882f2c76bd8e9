"""A proxy in front of an S3 server that counts, delays, drops and refuses requests."""

import http.client
import random
import threading
import time
from collections import Counter
from contextlib import closing, contextmanager
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer


class S3Proxy(ThreadingHTTPServer):
    request_queue_size = 512

    def __init__(self, upstream_url):
        super().__init__(("127.0.0.1", 0), RequestHandler)
        self.upstream_address = upstream_url.removeprefix("http://")
        self.url = f"http://127.0.0.1:{self.server_port}"
        self.get_delay_seconds = 0
        # Of a GET: its connection closes before the response, or in the middle of its body.
        self.drop_probability = 0
        self.is_read_only = False
        self.is_running = threading.Event()  # While it is clear, no request is answered.
        self.is_running.set()
        self.request_counts = Counter()
        self.lock = threading.Lock()
        self.random = random.Random(1)

    def handle_error(self, request, client_address):
        """Clients abandon stalled requests."""


class RequestHandler(BaseHTTPRequestHandler):
    protocol_version = "HTTP/1.1"
    disable_nagle_algorithm = True

    def forward_request(self):
        proxy = self.server
        body = self.rfile.read(int(self.headers.get("Content-Length", 0)))
        with proxy.lock:
            proxy.request_counts[self.command] += 1
            is_dropped = self.command == "GET" and proxy.random.random() < proxy.drop_probability
            is_cut = proxy.random.random() < 0.5
        proxy.is_running.wait()
        if self.command != "GET" and proxy.is_read_only:
            return self.send_reply(403, {}, b"<Error><Code>AccessDenied</Code></Error>")
        if self.command == "GET":
            time.sleep(proxy.get_delay_seconds)
        # The signature covers the Host header, which therefore stays.
        headers = {name: value for name, value in self.headers.items() if name.lower() != "expect"}
        with closing(http.client.HTTPConnection(proxy.upstream_address)) as upstream:
            upstream.request(self.command, self.path, body or None, headers)
            response = upstream.getresponse()
            reply = response.read()
        self.close_connection = is_dropped
        if not is_dropped or is_cut:
            self.send_reply(response.status, response.headers, reply, len(reply) // 2 if is_dropped else None)

    def send_reply(self, status, headers, body, sent_byte_count=None):
        self.send_response_only(status)
        for name in ["ETag", "Content-Range"]:
            if name in headers:
                self.send_header(name, headers[name])
        self.send_header("Content-Length", str(len(body)))
        self.end_headers()
        self.wfile.write(body[:sent_byte_count])

    do_GET = do_PUT = do_POST = do_DELETE = forward_request


@contextmanager
def run_s3_proxy(upstream_url):
    with S3Proxy(upstream_url) as proxy:
        threading.Thread(target=proxy.serve_forever, daemon=True).start()
        try:
            yield proxy
        finally:
            proxy.is_running.set()
            proxy.shutdown()
