"""An HTTP client that never retries, so that every request appears in the history."""

import http.client
import json
import select
import ssl
import threading
from contextlib import suppress
from dataclasses import dataclass
from pathlib import Path
from typing import Any, Mapping
from urllib.parse import urlencode, urlsplit

from .history import Request, get_time

# Above the documented 5 s within which an insert or a failing query is answered.
DEFAULT_TIMEOUT_SECONDS = 10.0


@dataclass
class Response:
    request: Request
    body: Any  # Decoded JSON, or text.
    was_sent: bool

    @property
    def is_ok(self) -> bool:
        return self.request.status == 200


class HttpClient:
    """Keeps one connection for each thread and URL."""

    def __init__(self, token: str = "", ca_file: str | None = None,
                 certificate_and_key: tuple[Path, Path] | None = None) -> None:
        self._headers = {"Authorization": f"Bearer {token}"} if token else {}
        self._tls_context = ssl.create_default_context(cafile=ca_file)
        if certificate_and_key:
            self._tls_context.load_cert_chain(*certificate_and_key)
        self._local = threading.local()

    def get(self, url: str, path: str, parameters: Mapping[str, object] | None = None,
            timeout: float = DEFAULT_TIMEOUT_SECONDS) -> Response:
        return self._send_request("GET", url, f"{path}?{urlencode(parameters or {})}", None, {}, timeout)

    def post(self, url: str, path: str, body: bytes = b"", headers: Mapping[str, str] | None = None,
             timeout: float = DEFAULT_TIMEOUT_SECONDS) -> Response:
        return self._send_request("POST", url, path, body, headers or {}, timeout)

    def get_metrics(self, url: str) -> dict[str, float]:
        response = self.get(url, "/metrics")
        lines = response.body.splitlines() if response.is_ok else []
        samples = (line.rsplit(" ", 1) for line in lines if line and not line.startswith("#"))
        return {name: float(value) for name, value in samples}

    def _get_connection(self, url: str) -> http.client.HTTPConnection:
        connections: dict[str, http.client.HTTPConnection] = vars(self._local)
        if url not in connections:
            address = urlsplit(url)
            connections[url] = (http.client.HTTPSConnection(address.netloc, context=self._tls_context)
                                if address.scheme == "https" else http.client.HTTPConnection(address.netloc))
        connection = connections[url]
        # An idle connection is readable only if the server has closed it, as a restarted node has.
        if connection.sock is not None:
            poller = select.poll()  # select() rejects descriptors above 1023, which a large cluster needs.
            poller.register(connection.sock, select.POLLIN)
            if poller.poll(0):
                connection.close()
        return connection

    def _send_request(self, method: str, url: str, target: str, body: bytes | None, headers: Mapping[str, str],
                      timeout: float) -> Response:
        connection = self._get_connection(url)
        start_time = get_time()
        was_sent = False
        try:
            connection.timeout = timeout
            if connection.sock is None:
                connection.connect()
            else:
                connection.sock.settimeout(timeout)
            was_sent = True
            with suppress(BrokenPipeError, ConnectionResetError):  # A refusal may precede the end of a large body.
                connection.request(method, target, body, self._headers | dict(headers))
            response = connection.getresponse()
            content = response.read()
        except (OSError, http.client.HTTPException) as error:
            connection.close()
            code = "client_timeout" if isinstance(error, TimeoutError) else "connection_failed"
            return Response(Request(url, start_time, get_time(), 0, code, repr(error)), None, was_sent)
        request = Request(url, start_time, get_time(), response.status)
        request.has_retry_after = "Retry-After" in response.headers
        decoded = json.loads(content) if "json" in response.getheader("Content-Type", "") else content.decode()
        if isinstance(decoded, dict) and isinstance(decoded.get("error"), dict):
            request.error_code, request.error_message = decoded["error"]["code"], decoded["error"]["message"]
        return Response(request, decoded, True)
