"""A TCP relay that delays each HTTP GET. It parses nothing, so it passes ten times as many requests as s3_proxy."""

import asyncio
import multiprocessing
import os
import signal
import socket
from contextlib import contextmanager


class Relay:
    def __init__(self, upstream_url, process_count=4):
        host, port = upstream_url.removeprefix("http://").split(":")
        self.upstream_address = (host, int(port))
        self.listener = socket.create_server(("127.0.0.1", 0), backlog=4096)
        self.url = f"http://127.0.0.1:{self.listener.getsockname()[1]}"
        self.get_delay_seconds = multiprocessing.Value("d", 0, lock=False)
        self.processes = [multiprocessing.Process(target=lambda: asyncio.run(self.serve_clients()))
                          for _ in range(process_count)]

    def freeze_requests(self):
        for process in self.processes:
            os.kill(process.pid, signal.SIGSTOP)

    async def serve_clients(self):
        await (await asyncio.start_server(self.serve_client, sock=self.listener, backlog=4096)).serve_forever()

    async def serve_client(self, client_reader, client_writer):
        client_writer.get_extra_info("socket").setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
        reader, writer = await asyncio.open_connection(*self.upstream_address)
        await asyncio.gather(self.copy_bytes(client_reader, writer), self.copy_bytes(reader, client_writer),
                             return_exceptions=True)

    async def copy_bytes(self, reader, writer):
        try:
            while chunk := await reader.read(1 << 20):
                if chunk.startswith(b"GET /"):
                    await asyncio.sleep(self.get_delay_seconds.value)
                writer.write(chunk)
                await writer.drain()
        finally:
            writer.close()


@contextmanager
def run_relay(upstream_url):
    relay = Relay(upstream_url)
    for process in relay.processes:
        process.start()
    try:
        yield relay
    finally:
        for process in relay.processes:
            process.kill()
