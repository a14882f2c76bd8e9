"""docs/alerts.md: rules over lines that are inserted ahead of their timestamps, so that every result is known."""

import json
import multiprocessing
import subprocess
import time
from datetime import datetime
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer
from typing import Any

from harness import poll_until
from harness.namespaces import CLIENT_ADDRESS

from .batches import encode_lines
from .client import Client
from .deployment import Deployment
from .model_lines import SECOND
from .record import Recorder

TENANT = "alerts"
_ALERTMANAGER_PORT = 9093
_PROMETHEUS_ADDRESS = f"{CLIENT_ADDRESS}:9090"
_INTERVAL_SECONDS, _OFFSET_SECONDS, _HOLD_SECONDS, _WINDOW_SECONDS = 2, 1, 4, 12
_EPISODE_PERIOD_SECONDS, _EPISODE_COUNT = 3, 600
_GROUP_COUNT = 4
_CLOCK_TOLERANCE_SECONDS = 0.5


def _create_rule_group(index: int) -> dict[str, Any]:
    count = f'count_over_time({{service_name="episodes"}} [{_WINDOW_SECONDS}s])'
    return {"name": f"group-{index}", "interval": f"{_INTERVAL_SECONDS}s", "query_offset": f"{_OFFSET_SECONDS}s",
            "labels": {"group": str(index)},
            "rules": [{"alert": "Episode", "expr": f"sum by (episode) ({count}) > 0", "for": f"{_HOLD_SECONDS}s"},
                      {"alert": "Constant", "expr": f"sum({count}) > 0"},
                      {"record": "episode_lines", "expr": f"sum({count})"}]}


class RuleChecker:
    """Stands in for Alertmanager, and runs Prometheus for the samples. Episode i has 1 + i % 5 lines of one time."""

    def __init__(self, cluster: Deployment, recorder: Recorder) -> None:
        self._cluster = cluster
        self._recorder = recorder
        self._origin = int(time.time()) - _WINDOW_SECONDS
        self._alert_path = cluster.log_directory / "alerts.ndjson"
        directory = cluster.directory / "rules" / TENANT
        directory.mkdir(parents=True)
        (directory / "episodes.yaml").write_text(
            json.dumps({"groups": [_create_rule_group(index) for index in range(_GROUP_COUNT)]}))
        self.node_flags = ["--rules-dir", str(directory.parent),
                           "--alertmanager-url", f"http://{CLIENT_ADDRESS}:{_ALERTMANAGER_PORT}",
                           "--remote-write-url", f"http://{_PROMETHEUS_ADDRESS}/api/v1/write"]

    def _get_episode_time(self, episode: int) -> int:
        return self._origin + episode * _EPISODE_PERIOD_SECONDS

    def start(self) -> None:
        """Call it before any thread has started. The servers end with the scenario's PID namespace."""
        alert_recorder, cluster = Recorder(self._alert_path), self._cluster

        class Handler(BaseHTTPRequestHandler):
            def do_POST(self) -> None:
                length = int(self.headers["Content-Length"])
                if len(body := self.rfile.read(length)) == length:
                    alert_recorder.add("request", received=time.time(), alerts=json.loads(body))
                    self.send_response(200)
                    self.end_headers()

            def log_message(self, *_: Any) -> None:
                pass

        class Server(ThreadingHTTPServer):
            request_queue_size = 1024

        # A thread of this process would wait for the workload's, and so add to the alerts' delays.
        multiprocessing.get_context("fork").Process(
            target=Server((CLIENT_ADDRESS, _ALERTMANAGER_PORT), Handler).serve_forever, daemon=True).start()
        (cluster.directory / "prometheus.yml").write_text("{}")
        with cluster.open_log("prometheus") as log:
            subprocess.Popen(["prometheus", "--config.file=prometheus.yml", "--storage.tsdb.path=prometheus",
                              "--web.enable-remote-write-receiver", f"--web.listen-address={_PROMETHEUS_ADDRESS}"],
                             cwd=cluster.directory, stderr=log)
        body = encode_lines([{"timestamp": self._get_episode_time(episode) * SECOND, "service": "episodes",
                              "episode": str(episode), "message": f"line {index}"}
                             for episode in range(_EPISODE_COUNT) for index in range(1 + episode % 5)])
        headers = {"X-Scope-OrgID": TENANT, "Idempotency-Key": "episodes"}
        self._recorder.expect_at_most("CHECKER", "seconds until Prometheus runs and the lines are stored", poll_until(
            lambda: Client().get(f"http://{_PROMETHEUS_ADDRESS}", "/-/ready").is_ok
            and cluster.client.post(cluster.urls[0], "/api/v1/insert", body, headers).is_ok, 60), 60)

    def _read_alerts(self) -> list[dict[str, Any]]:
        """Skips the recorder's first event, and a last line that is still being written."""
        return [{**alert, "received": request["received"]}
                for request in map(json.loads, self._alert_path.read_text().split("\n")[1:-1])
                for alert in request["alerts"]]

    def _read_samples(self) -> dict[str, list[tuple[float, str]]]:
        answer = Client().get(f"http://{_PROMETHEUS_ADDRESS}", "/api/v1/query", query="episode_lines[1h]").parse_json()
        return {series["metric"]["group"]: series["values"] for series in answer["data"]["result"]}

    def _is_alert_wrong(self, alert: dict[str, Any]) -> bool:
        """An alert may be late, but it neither fires nor resolves before its lines say so."""
        received = alert["received"] + _CLOCK_TOLERANCE_SECONDS
        end = datetime.fromisoformat(alert["endsAt"]).timestamp()
        if alert["labels"]["alertname"] == "Constant":
            return bool(end <= received)
        start = self._get_episode_time(int(alert["labels"]["episode"])) + _OFFSET_SECONDS
        return bool(received < start + _HOLD_SECONDS or end < start + _WINDOW_SECONDS - _CLOCK_TOLERANCE_SECONDS)

    def check_results(self) -> None:
        """Holds through any number of failures."""
        alerts = self._read_alerts()
        samples = [sample for samples in self._read_samples().values() for sample in samples]
        self._recorder.expect_equal("AL1", "alerts that fired or resolved early",
                                    list(filter(self._is_alert_wrong, alerts))[:2], [])
        self._recorder.expect_equal("AL2", "samples with a wrong value", [
            [seconds, value] for seconds, value in samples if int(value) != sum(
                1 + episode % 5 for episode in range(_EPISODE_COUNT)
                if seconds - _WINDOW_SECONDS < self._get_episode_time(episode) <= seconds)][:3], [])
        self._recorder.add("measurement", text=f"{len(alerts)} alerts and {len(samples)} samples received")

    def check_completeness(self, subject: str, start: float, end: float) -> None:
        """Between the Unix times `start` and `end`, at most one machine may have failed at a time."""
        delays = {(group, episode): float("inf") for group in map(str, range(_GROUP_COUNT))
                  for episode in range(_EPISODE_COUNT)
                  if start < self._get_episode_time(episode) < end - _WINDOW_SECONDS}
        for alert in self._read_alerts():
            key = alert["labels"]["group"], int(alert["labels"].get("episode", -1))
            if key in delays:  # The first evaluation that sees an episode is up to one interval after its start.
                delays[key] = min(delays[key], alert["received"] - self._get_episode_time(key[1]) - _OFFSET_SECONDS
                                  - _HOLD_SECONDS - _INTERVAL_SECONDS)
        self._recorder.expect_at_most("AL1", f"longest delay of {len(delays)} alerts {subject}, in seconds",
                                      max(delays.values()), 2 * _INTERVAL_SECONDS)
        samples = self._read_samples()
        for group in map(str, range(_GROUP_COUNT)):
            times = [start, *(seconds for seconds, _ in samples.get(group, []) if start < seconds < end - 10), end - 10]
            self._recorder.expect_at_most("AL2", f"longest gap in the samples of group {group} {subject}, in seconds",
                                          max(later - earlier for earlier, later in zip(times, times[1:])),
                                          _INTERVAL_SECONDS + 0.01)
        self._recorder.add("measurement", text=f"longest delay of an alert {subject}: {max(delays.values()):.1f} s")
