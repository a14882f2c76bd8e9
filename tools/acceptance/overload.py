"""The senders of an overload. They share one event loop, since thousands of threads would starve each other."""

import asyncio
import collections
import gzip
import random
import resource
import ssl
import time
import urllib.parse
from concurrent.futures import ThreadPoolExecutor
from dataclasses import dataclass
from pathlib import Path

from harness import Response
from harness.namespaces import SECOND_CLIENT_ADDRESS

from .batches import encode_lines
from .client import Client

OVERLOAD_SECONDS = 30
QUERY_LIMIT = 20000
_RAMP_SECONDS = 8
_RESPONSE_TIMEOUT_SECONDS = 60


@dataclass(frozen=True)
class Overload:
    """Each connection sends its next request as soon as the last is answered, whatever the answer."""

    connection_count: int
    line_count: int = 0
    is_compressed: bool = False
    is_mixed: bool = False
    query: str = ""
    gateway_count: int = 3
    is_link_limited: bool = True
    has_own_address: bool = True
    is_reconnecting: bool = False
    shares_connections: bool = False


def create_body(line_count: int, services: list[str], distinct_count: int) -> bytes:
    """Returns lines of about 200 bytes. A small `distinct_count` makes gzip shrink them about 30 times."""
    generator = random.Random(line_count)
    messages = [f"object={generator.randbytes(24).hex()} " + "was read from the cache " * 4
                for _ in range(min(line_count, distinct_count))]
    return encode_lines([{"service": services[index % len(services)], "message": generator.choice(messages)}
                         for index in range(line_count)])


def _create_overload_body(overload: Overload) -> bytes:
    mixed_services = [name for index in range(50) for name in ["overload"] * 19 + [f"neighbour-{index}"]]
    body = create_body(overload.line_count, mixed_services if overload.is_mixed else ["overload"],
                       50 if overload.is_compressed else overload.line_count)
    return gzip.compress(body) if overload.is_compressed else body


def _create_request(overload: Overload, token: str) -> bytes:
    headers = f" HTTP/1.1\r\nHost: overload\r\nAuthorization: Bearer {token}\r\n"
    if overload.query:
        parameters = urllib.parse.urlencode({"query": overload.query, "limit": QUERY_LIMIT})
        return f"GET /api/v1/query?{parameters}{headers}\r\n".encode()
    body = _create_overload_body(overload)
    headers += "Content-Encoding: gzip\r\n" if overload.is_compressed else ""
    return f"POST /api/v1/insert{headers}Content-Length: {len(body)}\r\n\r\n".encode() + body


async def _read_response(reader: asyncio.StreamReader) -> Response:
    status_line, *lines = (await reader.readuntil(b"\r\n\r\n")).decode().lower().strip().split("\r\n")
    headers = {name: value for name, _, value in (line.partition(": ") for line in lines)}
    body = await reader.readexactly(int(headers.get("content-length", 0)))
    while "transfer-encoding" in headers and (chunk := await reader.readexactly(
            int(await reader.readline(), 16) + 2)) != b"\r\n":
        body += chunk[:-2]
    return Response(int(status_line.split()[1]), body, headers)


def _classify_response(response: Response) -> str:
    if response.status == 503 and "retry-after" in response.headers:
        return f"503 {response.get_error().get('outcome', 'refused')}"
    return "200" if response.status == 200 else f"{response.status} {response.get_error()}"


def send_overload(overload: Overload, urls: list[str], ca_file: Path, token: str) -> collections.Counter[str]:
    """Returns the count of each kind of answer. Call it in a process of its own."""
    resource.setrlimit(resource.RLIMIT_NOFILE, (resource.getrlimit(resource.RLIMIT_NOFILE)[1],) * 2)
    request, context = _create_request(overload, token), ssl.create_default_context(cafile=ca_file)
    source = (SECOND_CLIENT_ADDRESS, 0) if overload.has_own_address else None
    deadline, answers = time.monotonic() + OVERLOAD_SECONDS, collections.Counter[str]()

    async def use_connection(url: urllib.parse.SplitResult) -> None:
        reader, writer = await asyncio.open_connection(url.hostname, url.port, ssl=context, local_addr=source)
        try:
            while time.monotonic() < deadline:
                writer.write(request)
                response = await asyncio.wait_for(_read_response(reader), _RESPONSE_TIMEOUT_SECONDS)
                answers[_classify_response(response)] += 1
                if overload.is_reconnecting or response.headers.get("connection") == "close":
                    return
        finally:
            writer.transport.abort()

    async def run_sender(index: int) -> None:
        await asyncio.sleep(_RAMP_SECONDS * index / overload.connection_count)
        while time.monotonic() < deadline:
            try:
                await use_connection(urllib.parse.urlsplit(urls[index % overload.gateway_count]))
            except (OSError, asyncio.IncompleteReadError) as error:
                answers[f"no response: {error!r}"] += 1

    async def run_senders() -> None:
        await asyncio.gather(*map(run_sender, range(overload.connection_count)))

    asyncio.run(run_senders())
    return answers


def send_overload_through_pool(overload: Overload, urls: list[str], client: Client) -> collections.Counter[str]:
    """Uses the connections of the other services' `client`, as behind an HTTP load balancer."""
    body, deadline = _create_overload_body(overload), time.monotonic() + OVERLOAD_SECONDS

    def run_sender(index: int) -> collections.Counter[str]:
        answers = collections.Counter[str]()
        time.sleep(_RAMP_SECONDS * index / overload.connection_count)
        while time.monotonic() < deadline:
            answers[_classify_response(client.send("POST", urls[index % overload.gateway_count], "/api/v1/insert", body,
                                                   timeout=_RESPONSE_TIMEOUT_SECONDS))] += 1
        return answers

    with ThreadPoolExecutor(overload.connection_count) as executor:
        return sum(executor.map(run_sender, range(overload.connection_count)), collections.Counter())
