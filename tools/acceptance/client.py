"""The checker's settings of the HTTP client."""

from pathlib import Path
from urllib.parse import quote

from harness import HttpClient, Response, make_tls_context


class Client(HttpClient):
    def __init__(self, ca_file: Path | None = None, token: str | None = None) -> None:
        super().__init__(make_tls_context(ca_file) if ca_file else None, token, timeout=8, is_pooled=True)

    def post_command(self, url: str, command: str, timeout: float | None = None) -> Response:
        """Sends an administrative request, with a new precondition if it may delete or give up lines."""
        if "confirm=" in command or "give_up=" in command:
            needs_store = "give_up=" not in command
            response = self.send("GET", url, f"/api/v1/admin/precondition?node_command={needs_store}", timeout=timeout)
            if not response.is_ok:
                return response
            command += f"&precondition={quote(response.parse_json()['precondition'])}"
        return self.post(url, f"/api/v1/admin/{command}", timeout=timeout)
