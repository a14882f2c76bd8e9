"""The loads of a soak: exact models of three tenants, the benchmark's checked mix, and names that never repeat."""

import itertools
import json
import random
import signal
import subprocess
import time
from contextlib import AbstractContextManager, contextmanager
from typing import Iterator
from urllib.parse import urlencode

from acceptance.batches import encode_lines
from acceptance.deployment import Deployment
from acceptance.model_client import ModelClient
from acceptance.record import Recorder

from .background import repeat_action

_DELETION_PROBABILITY = 0.1
_FULL_CHECK_PROBABILITY = 0.1
# A fault delays the insert of a line, from which its retention counts, and then its expiry.
_EXPIRY_SLACK_SECONDS = 90
_BENCH_MIN_RETENTION_SECONDS = 90


class ExpiringClient(ModelClient):
    """Also requires that each line expires, and that no expired or deleted line returns."""

    def __init__(self, recorder: Recorder, cluster: Deployment, tenant: str, seed: int, retention_seconds: float,
                 pause_seconds: float) -> None:
        super().__init__(recorder, cluster.create_client(), list(cluster.urls), tenant, seed, retention_seconds,
                         _DELETION_PROBABILITY)
        self._max_age_seconds = retention_seconds * 9 / 8 + _EXPIRY_SLACK_SECONDS
        self._pause_seconds = pause_seconds

    def run_round(self) -> None:
        super().run_round()
        if self._generator.random() < _FULL_CHECK_PROBABILITY:
            start_time = time.monotonic()
            self.check_all_lines("TEN3")
            self._recorder.expect_at_most("EXPIRES", f"age in seconds of the oldest line of {self._tenant!r}", max(
                (start_time - self._send_times[number] for number in self.lines), default=0), self._max_age_seconds)
        time.sleep(self._pause_seconds)


@contextmanager
def run_bench(cluster: Deployment, recorder: Recorder, line_rate: int, retention_seconds: int) -> Iterator[None]:
    """Its lines belong to the default tenant. It cannot check answers under a retention of less than 90 s."""
    if retention_seconds < _BENCH_MIN_RETENTION_SECONDS:
        yield
        return
    command = [f"{cluster.binary}-bench", "run", "--url", ",".join(cluster.urls), "--faults",
               *cluster.get_credential_flags(), f"--rate={line_rate}", f"--retention={retention_seconds}s",
               "--duration=7d", "--services=300", "--senders=50", "--query-rate=10", "--scan-interval=10s",
               f"--json={cluster.log_directory / 'bench.json'}"]
    with cluster.open_log("bench") as log, subprocess.Popen(command, stdout=log, stderr=log) as process:
        try:
            yield
        finally:
            process.send_signal(signal.SIGINT)
    recorder.expect_equal("BENCH", "exit status of wintrail-bench", process.returncode, 0)


def run_name_churn(cluster: Deployment, recorder: Recorder) -> AbstractContextManager[None]:
    """Fills whatever a node keeps for each service, field, query or connection. Only the statuses are checked."""
    numbers, generator = itertools.count(), random.Random(0)

    def send_requests() -> None:
        number, url, client = next(numbers), generator.choice(cluster.urls), cluster.create_client()
        headers, selector = {"X-Scope-OrgID": "churn"}, f'{{service=~"churn-.*", pod!="{number}"}}'
        responses = [client.post(url, "/api/v1/insert", encode_lines([
            {"service": f"churn-{number}", "pod": f"pod-{number}", f"field{number}": index,
             "message": json.dumps({f"key{number}": index})} for index in range(20)]), headers, timeout=2)]
        path = generator.choice(["/loki/api/v1/labels", "/loki/api/v1/label/pod/values", "/loki/api/v1/patterns",
                                 "/loki/api/v1/detected_fields", "/loki/api/v1/index/volume", "/api/v1/tail",
                                 "/loki/api/v1/query_range", "/prometheus/api/v1/rules"])
        # A short timeout abandons the request.
        responses.append(client.send("GET", url, f"{path}?{urlencode({'query': selector})}", headers=headers,
                                     timeout=generator.choice([0.02, 2, 2])))
        client.close()
        recorder.expect_equal("API2", f"unexpected statuses of an insert and {path}", [
            [response.status, response.get_error()] for response in responses if response.status not in (0, 200, 503)
        ], [])

    return repeat_action(send_requests, 0.3, recorder)
