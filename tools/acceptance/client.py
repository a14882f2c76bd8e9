"""An HTTP client with a connection pool, which reports a transport failure as status 0."""

import collections
import http.client
import json
import ssl
import time
import urllib.parse
from dataclasses import dataclass, field
from pathlib import Path
from typing import Any, Callable, Iterable, Mapping


@dataclass
class Response:
    status: int
    body: bytes
    headers: dict[str, str] = field(default_factory=dict)

    def parse_json(self) -> Any:
        return json.loads(self.body)

    def get_error(self) -> dict[str, Any]:
        """Returns the `error` object, or the raw body as `message` if the body has none."""
        try:
            return dict(self.parse_json()["error"])
        except (ValueError, KeyError, TypeError):
            return {"message": self.body[:300].decode(errors="replace")}

    def get_status_and_code(self) -> list[Any]:
        return [self.status, self.get_error().get("code")]

    def get_positions(self) -> dict[str, int] | None:
        header = self.headers.get("wintrail-positions")
        if header is None:
            return None
        return {pair.split(":")[0]: int(pair.split(":")[1]) for pair in header.split(",") if pair}


class Client:
    """Thread-safe. Only a GET is resent, once, when a pooled connection turns out to be closed."""

    def __init__(self, ca_file: Path | None = None, token: str | None = None) -> None:
        self._context = ssl.create_default_context(cafile=ca_file) if ca_file else None
        self._headers = {"Authorization": f"Bearer {token}"} if token else {}
        self._pools: dict[str, collections.deque[http.client.HTTPConnection]] = collections.defaultdict(
            collections.deque)

    def get(self, url: str, path: str, timeout: float = 8, **parameters: Any) -> Response:
        query = urllib.parse.urlencode({name: value for name, value in parameters.items() if value is not None})
        return self.send("GET", url, f"{path}?{query}" if query else path, timeout=timeout)

    def send(self, method: str, url: str, target: str, body: bytes | Iterable[bytes] | None = None,
             headers: Mapping[str, str] | None = None, timeout: float = 8) -> Response:
        pool = self._pools[url]
        try:
            connection, is_reused = pool.popleft(), True
        except IndexError:
            connection, is_reused = self._create_connection(url), False
        connection.timeout = timeout
        if connection.sock:
            connection.sock.settimeout(timeout)
        try:
            try:
                connection.request(method, target, body, {**self._headers, **(headers or {})})
            except (BrokenPipeError, ConnectionResetError):
                if connection.sock is None:  # Otherwise the server may have refused before it read the body.
                    raise
            reply = connection.getresponse()
            response = Response(reply.status, reply.read(), {name.lower(): value for name, value in reply.getheaders()})
        except (OSError, http.client.HTTPException) as error:
            connection.close()
            pool.clear()
            if is_reused and method == "GET" and not isinstance(error, TimeoutError):
                return self.send(method, url, target, body, headers, timeout)
            return Response(0, repr(error).encode())
        pool.append(connection)
        return response

    def _create_connection(self, url: str) -> http.client.HTTPConnection:
        parts = urllib.parse.urlsplit(url)
        if parts.scheme == "https":
            return http.client.HTTPSConnection(parts.netloc, context=self._context)
        return http.client.HTTPConnection(parts.netloc)


def wait_until(predicate: Callable[[], Any], timeout: float) -> float:
    """Returns the seconds until `predicate` held, or infinity after `timeout` seconds."""
    start = time.monotonic()
    while not predicate():
        if time.monotonic() - start > timeout:
            return float("inf")
        time.sleep(0.2)
    return time.monotonic() - start
