"""Open-loop clients that send expensive queries, give up after a timeout, and then connect again."""

import asyncio
import collections
import random
import ssl
import time
import urllib.parse
from dataclasses import dataclass

TIMEOUT_SECONDS = 5
# Each has a random literal, so that no cache answers it.
QUERIES = ['sum by (level) (count_over_time({{service=~".+"}} |~ "[a-f]{{3}}[0-9]*x{literal}|[0-9]{{19}}" [1h]))',
           'sum by (status) (count_over_time({{service=~".+"}} | json | path != "{literal}" [1h]))']

Connection = tuple[asyncio.StreamReader, asyncio.StreamWriter]


@dataclass
class ScanLoad:
    urls: list[str]
    ca_file: str
    token: str
    queries_per_second: float
    start_time: float
    duration: float


async def read_response(reader: asyncio.StreamReader) -> str:
    """Return the status."""
    status_line, *lines = (await reader.readuntil(b"\r\n\r\n")).decode().lower().splitlines()
    headers = dict(line.split(": ", 1) for line in lines if line)
    if "content-length" in headers:
        await reader.readexactly(int(headers["content-length"]))
    else:
        while len(await reader.readexactly(int(await reader.readline(), 16) + 2)) > 2:
            pass
    return status_line.split()[1]


class ScanClients:
    def __init__(self, load: ScanLoad) -> None:
        self.load = load
        self.context = ssl.create_default_context(cafile=load.ca_file)
        self.idle_connections: dict[str, list[Connection]] = {url: [] for url in load.urls}

    async def send_query(self) -> str:
        url = random.choice(self.load.urls)
        address = urllib.parse.urlsplit(url)
        idle = self.idle_connections[url]
        reader, writer = idle.pop() if idle else await asyncio.open_connection(address.hostname, address.port,
                                                                               ssl=self.context)
        query = urllib.parse.quote(random.choice(QUERIES).format(literal=random.getrandbits(32)))
        try:
            writer.write(f"GET /loki/api/v1/query?query={query} HTTP/1.1\r\nHost: {address.netloc}\r\n"
                         f"Authorization: Bearer {self.load.token}\r\n\r\n".encode())
            status = await read_response(reader)
        except BaseException:
            writer.transport.abort()
            raise
        idle.append((reader, writer))
        return status

    async def get_outcome(self) -> str:
        try:
            return await asyncio.wait_for(self.send_query(), TIMEOUT_SECONDS)
        except (OSError, EOFError) as error:
            return type(error).__name__

    async def count_outcomes(self) -> collections.Counter[str]:
        tasks = []
        for index in range(round(self.load.queries_per_second * self.load.duration)):
            await asyncio.sleep(self.load.start_time + index / self.load.queries_per_second - time.time())
            tasks.append(asyncio.create_task(self.get_outcome()))
        return collections.Counter(await asyncio.gather(*tasks))


def run_scan_load(load: ScanLoad) -> collections.Counter[str]:
    return asyncio.run(ScanClients(load).count_outcomes())
