"""Rules that run during a soak, and a receiver in place of Alertmanager and Prometheus that checks their alerts."""

import json
import time
from contextlib import contextmanager, suppress
from datetime import datetime
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer
from pathlib import Path
from threading import Thread
from typing import Iterator

from acceptance.record import Recorder
from harness import Json
from harness.namespaces import CLIENT_ADDRESS

_PORT = 9093
_RULES: list[Json] = [
    {"alert": "Always", "expr": 'absent_over_time({service="absent"}[1m])'},
    {"alert": "Never", "expr": 'sum(count_over_time({service=~"churn-.*"} |= "absent" [2m])) > 0'},
    {"alert": "NewService", "expr": 'sum by (service_name) (count_over_time({service=~"churn-.*"}[20s])) > 0',
     "annotations": {"summary": "{{ $labels.service_name }} has {{ $value | humanize }} lines"}},
    {"record": "churn:lines", "expr": 'sum by (service_name) (count_over_time({service=~"churn-.*"}[2m]))'}]


def write_rules(directory: Path) -> str:
    """Returns the flags with which a node runs them."""
    (directory / "churn").mkdir(parents=True)
    (directory / "churn/soak.yaml").write_text(json.dumps(
        {"groups": [{"name": rule.get("alert", "records"), "interval": "5s", "rules": [rule]} for rule in _RULES]}))
    url = f"http://{CLIENT_ADDRESS}:{_PORT}"
    return f"--rules-dir {directory} --alertmanager-url {url} --remote-write-url {url}/write"


@contextmanager
def run_alert_receiver(recorder: Recorder) -> Iterator[None]:
    states: set[tuple[str, str]] = set()

    class Handler(BaseHTTPRequestHandler):
        def do_POST(self) -> None:
            with suppress(OSError, json.JSONDecodeError):  # The sender was killed.
                body = self.rfile.read(int(self.headers["Content-Length"]))
                for alert in [] if self.path == "/write" else json.loads(body):
                    is_firing = datetime.fromisoformat(alert["endsAt"]).timestamp() > time.time()
                    states.add((alert["labels"]["alertname"], "firing" if is_firing else "resolved"))
                self.send_response(200)
                self.send_header("Content-Length", "0")
                self.end_headers()

        def log_message(self, *_: object) -> None:
            pass

    with ThreadingHTTPServer((CLIENT_ADDRESS, _PORT), Handler) as server:
        Thread(target=server.serve_forever, daemon=True).start()
        yield
        server.shutdown()
    recorder.expect_equal("ALERTS", "states of the received alerts", sorted(states),
                          [("Always", "firing"), ("NewService", "firing"), ("NewService", "resolved")])
