"""The checker's settings of the HTTP client."""

from pathlib import Path

from harness import HttpClient, make_tls_context


class Client(HttpClient):
    def __init__(self, ca_file: Path | None = None, token: str | None = None) -> None:
        super().__init__(make_tls_context(ca_file) if ca_file else None, token, timeout=8, is_pooled=True)
