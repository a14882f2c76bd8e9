"""A TCP proxy that forwards the end of each direction separately."""

import socket
import socketserver
import threading
import urllib.parse
from contextlib import contextmanager, suppress


def copy_bytes(source, target, transform):
    try:
        while (chunk := source.recv(65536)) and (chunk := transform(chunk)):
            target.sendall(chunk)
        target.shutdown(socket.SHUT_WR)
    except OSError:
        source.close()
        target.close()


@contextmanager
def run_tcp_proxy(upstream_url, transform_request=bytes, transform_response=bytes):
    """Yields the proxy's URL. A transform returns the bytes to forward for a chunk, or none to end its direction."""
    upstream = urllib.parse.urlsplit(upstream_url)

    class Handler(socketserver.BaseRequestHandler):
        def handle(self):
            with suppress(OSError), socket.create_connection((upstream.hostname, upstream.port)) as peer:
                sender = threading.Thread(target=copy_bytes, args=(self.request, peer, transform_request), daemon=True)
                sender.start()
                copy_bytes(peer, self.request, transform_response)
                sender.join()

    with socketserver.ThreadingTCPServer(("127.0.0.1", 0), Handler) as server:
        server.daemon_threads = True
        threading.Thread(target=server.serve_forever, daemon=True).start()
        try:
            yield f"http://127.0.0.1:{server.server_address[1]}"
        finally:
            server.shutdown()
