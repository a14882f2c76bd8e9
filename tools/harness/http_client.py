"""An HTTP client that reports a transport failure as status 0. It follows no redirect and uses no proxy."""

import http.client
import json
import select
import ssl
import threading
import time
from collections import deque
from dataclasses import dataclass, field
from pathlib import Path
from types import SimpleNamespace
from typing import Any, Iterable, Mapping
from urllib.parse import urlencode, urlsplit

Json = dict[str, Any]


class HttpStatusError(OSError):
    pass


@dataclass
class Response:
    status: int
    body: bytes  # With status 0, the text of `transport_error`.
    headers: http.client.HTTPMessage | dict[str, str] = field(default_factory=dict[str, str])
    transport_error: Exception | None = None  # A refusal that interrupts the upload has both this and a status.
    was_sent: bool = True  # False if no connection was established.
    url: str = ""
    start_time: float = 0  # Of time.monotonic.
    end_time: float = 0
    _json: Any = field(default=None, repr=False)

    @property
    def is_ok(self) -> bool:
        return self.status == 200

    def require_success(self) -> "Response":
        if self.status >= 300:
            raise HttpStatusError(f"{self.url} answered {self.status}: {self.body[:1000]!r}")
        if self.transport_error:
            raise self.transport_error
        return self

    def parse_json(self) -> Any:
        if self._json is None:
            self._json = json.loads(self.body)
        return self._json

    def parse_metrics(self) -> dict[str, float]:
        """Returns the samples by name and labels, or none if the request failed."""
        lines = self.body.decode().splitlines() if self.is_ok else []
        samples = (line.rsplit(" ", 1) for line in lines if line and not line.startswith("#"))
        return {name: float(value) for name, value in samples}

    def get_error(self) -> Json:
        """Returns the `error` object, or the raw body as `message` if the body has none."""
        try:
            return dict(self.parse_json()["error"])
        except (ValueError, KeyError, TypeError):
            return {"message": self.body[:300].decode(errors="replace")}

    def get_error_code(self) -> str:
        return str(self.parse_json()["error"]["code"])

    def get_status_and_code(self) -> list[Any]:
        return [self.status, self.get_error().get("code")]

    def get_positions(self) -> dict[str, int] | None:
        if (header := self.headers.get("wintrail-positions")) is None:
            return None
        return {pair.split(":")[0]: int(pair.split(":")[1]) for pair in header.split(",") if pair}


def make_tls_context(ca_file: Path | str | None, credentials_directory: Path | None = None) -> ssl.SSLContext:
    """Without `ca_file` it trusts the system's authorities. `credentials_directory` has a client certificate."""
    context = ssl.create_default_context(cafile=ca_file)
    if credentials_directory:
        context.load_cert_chain(credentials_directory / "certificate.pem", credentials_directory / "key.pem")
    return context


class HttpClient:
    """Thread-safe. Each thread keeps one connection for each URL, and no request is ever resent.

    With `is_pooled`, it behaves as common HTTP libraries do instead: the threads share the idle connections, which are
    not checked before use, and a GET is resent once if a reused connection fails other than by a timeout.
    """

    def __init__(self, tls_context: ssl.SSLContext | None = None, token: str | None = None,
                 timeout: float | None = None, is_pooled: bool = False) -> None:
        self._tls_context = tls_context
        self._headers = {"Authorization": f"Bearer {token}"} if token else {}
        self._timeout = timeout
        self._is_pooled = is_pooled
        self._pools = SimpleNamespace() if is_pooled else threading.local()  # Has an attribute for each URL.

    def get(self, url: str, path: str, timeout: float | None = None, **parameters: Any) -> Response:
        query = urlencode({name: value for name, value in parameters.items() if value is not None})
        return self.send("GET", url, f"{path}?{query}" if query else path, timeout=timeout)

    def post(self, url: str, target: str, body: bytes = b"", headers: Mapping[str, str] | None = None,
             timeout: float | None = None) -> Response:
        return self.send("POST", url, target, body, headers, timeout)

    def get_metrics(self, url: str) -> dict[str, float]:
        return self.get(url, "/metrics").parse_metrics()

    def get_status(self, urls: Iterable[str], timeout: float | None = None) -> Json:
        """Returns the cluster's status from the first of `urls` that has one, or an empty object."""
        responses = (self.get(url, "/api/v1/status", timeout) for url in urls)
        return next((response.parse_json() for response in responses if response.is_ok), {})

    def send(self, method: str, url: str, target: str, body: bytes | Iterable[bytes] | None = None,
             headers: Mapping[str, str] | None = None, timeout: float | None = None) -> Response:
        pool = self._get_pool(url)
        try:
            connection, is_reused = pool.popleft(), True
        except IndexError:
            connection, is_reused = self.create_connection(url), False
        if not self._is_pooled and _is_closed_by_server(connection):
            connection.close()
        response = Response(0, b"", was_sent=False, url=url, start_time=time.monotonic())
        try:
            connection.timeout = self._timeout if timeout is None else timeout
            if connection.sock is None:
                connection.connect()
            else:
                connection.sock.settimeout(connection.timeout)
            response.was_sent = True
            try:
                connection.request(method, target, body, {**self._headers, **(headers or {})})
            except (BrokenPipeError, ConnectionResetError) as error:  # A refusal may precede the end of a large body.
                response.transport_error = error
            reply = connection.getresponse()
            response.status, response.body, response.headers = reply.status, reply.read(), reply.headers
            pool.append(connection)
        except (OSError, http.client.HTTPException) as error:
            connection.close()
            pool.clear()
            if self._is_pooled and is_reused and method == "GET" and not isinstance(error, TimeoutError):
                return self.send(method, url, target, body, headers, timeout)
            response.body, response.transport_error = repr(error).encode(), error
        response.end_time = time.monotonic()
        return response

    def create_connection(self, url: str) -> http.client.HTTPConnection:
        """For callers that control the bytes or the pace of a request themselves."""
        address = urlsplit(url)
        if address.scheme == "https":
            return http.client.HTTPSConnection(address.netloc, timeout=self._timeout, context=self._tls_context)
        return http.client.HTTPConnection(address.netloc, timeout=self._timeout)

    def connect(self, url: str) -> None:
        """Opens a connection ahead of a request that is measured."""
        connection = self.create_connection(url)
        connection.connect()
        self._get_pool(url).append(connection)

    def close(self) -> None:
        """Closes the idle connections that the calling thread would use."""
        for pool in vars(self._pools).values():
            while pool:
                pool.pop().close()

    def _get_pool(self, url: str) -> deque[http.client.HTTPConnection]:
        pool: deque[http.client.HTTPConnection] = vars(self._pools).setdefault(url, deque())
        return pool


def _is_closed_by_server(connection: http.client.HTTPConnection) -> bool:
    """An idle connection is readable only if the server has closed it, as a restarted node has."""
    if connection.sock is None:
        return False
    poller = select.poll()  # select() rejects descriptors above 1023, which a large cluster needs.
    poller.register(connection.sock, select.POLLIN)
    return bool(poller.poll(0))
