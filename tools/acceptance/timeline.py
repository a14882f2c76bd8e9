"""Each insert has its timestamps in another period, so that a wrongly skipped shard changes an answer."""

import collections
import itertools
import random
import time
from concurrent.futures import ThreadPoolExecutor
from typing import Any, Sequence

from harness import Response

from .batches import encode_lines
from .client import Client
from .model_lines import SECOND
from .record import Recorder

SERVICES = [f"t-{index}" for index in range(8)]
_PERIOD_SECONDS = 600
_RETRY_SECONDS = 120


class Timeline:
    """Waits for each acknowledgement. Period 0 starts now, and a negative period is in the past."""

    def __init__(self, recorder: Recorder, client: Client, urls: list[str], seed: int) -> None:
        self.client = client
        self.urls = urls
        self.batches: dict[str, list[dict[str, Any]]] = {}
        self.key_prefix = "timeline"
        self._recorder = recorder
        self._generator = random.Random(seed)
        self._numbers = itertools.count()
        self._origin = time.time_ns() // SECOND * SECOND

    def _send_with_retries(self, method: str, target: str, body: bytes, key: str) -> None:
        deadline = time.monotonic() + _RETRY_SECONDS
        while (response := self.client.send(method, self._generator.choice(self.urls), target, body,
                                            {"Idempotency-Key": key})).status != 200:
            self._wait_for_retry(response, deadline)

    @staticmethod
    def _wait_for_retry(response: Response, deadline: float) -> None:
        if response.status not in (0, 503) or time.monotonic() > deadline:
            raise RuntimeError(f"{response.url} answered {response.status} {response.get_error()}")
        time.sleep(0.1)

    def _get_json(self, url: str, **parameters: Any) -> Any:
        deadline = time.monotonic() + _RETRY_SECONDS
        while (response := self.client.get(url, "/api/v1/query", **parameters)).status != 200:
            self._wait_for_retry(response, deadline)
        return response.parse_json()

    def insert_period(self, period: int, services: Sequence[str] = SERVICES, lines_per_service: int = 3) -> list[str]:
        """Sends four batches, so that they reach several shards of each group, and returns their keys."""
        start, keys = self._origin + period * _PERIOD_SECONDS * SECOND, []
        for _ in range(4):
            keys.append(f"{self.key_prefix}-{next(self._numbers)}")
            self.batches[keys[-1]] = [
                {"timestamp": start + self._generator.randrange(_PERIOD_SECONDS * SECOND), "service": service,
                 "message": f"{keys[-1]} {service} {index}"}
                for service in services for index in range(lines_per_service)]
        self.send_batches(keys)
        return keys

    def send_batches(self, keys: Sequence[str]) -> None:
        with ThreadPoolExecutor(16) as executor:
            list(executor.map(lambda key: self._send_with_retries(
                "POST", "/api/v1/insert", encode_lines(self.batches[key]), key), keys))

    def forget_absent_batches(self, keys: Sequence[str]) -> dict[str, list[dict[str, Any]]]:
        """Keeps only those lines of `keys` that a query of all shards finds, and returns the whole batches."""
        stored = {line["message"] for line in self._get_json(
            self.urls[0], query='{service=~"t-.*"}', limit=100000, start=self._origin - 10**5 * SECOND,
            end=self._origin + 10**5 * SECOND)["lines"]}
        batches = {key: self.batches[key] for key in keys}
        self.batches.update({key: [line for line in lines if line["message"] in stored]
                             for key, lines in batches.items()})
        return batches

    def count_read_shards(self, first_period: int) -> int:
        """Returns the sum, over the services, of the shards that a query from `first_period` on reads."""
        start = self._origin + first_period * _PERIOD_SECONDS * SECOND
        return sum(len(self._get_json(self.urls[0], query=f'{{service="{service}"}}', start=start,
                                      end=self._origin + 10**5 * SECOND)["positions"]) for service in SERVICES)

    def _compare_range(self, url: str, service: str, start: int, end: int) -> list[Any]:
        expected = collections.Counter(line["message"] for lines in self.batches.values() for line in lines
                                       if line["service"] == service and start <= line["timestamp"] < end)
        selector = f'{{service="{service}"}}'
        actual = collections.Counter(line["message"] for line in self._get_json(
            url, query=selector, start=start, end=end, limit=100000)["lines"])
        counts = [sum(series["values"][0][1] for series in self._get_json(url, query=query, time=instant)["series"])
                  for query, instant in [
                      (f"sum(count_over_time({selector}[{(end - start) // SECOND}s]))", end - 1),
                      (f"sum(count_over_time({selector}[{(end - start) // SECOND}s] offset 5h))",
                       end - 1 + 5 * 3600 * SECOND)]]
        is_exact = actual == expected and counts == [expected.total()] * 2
        return [] if is_exact else [{"url": url, "service": service, "start": start, "end": end, "counts": counts,
                                     "expected": expected.total(), "missing": list(expected - actual)[:2],
                                     "extra": list(actual - expected)[:2]}]

    def check_periods(self, promise: str, stage: str, periods: Sequence[int]) -> None:
        """Each node must answer for each service in each period, and in a second that starts or ends at a line."""
        length = _PERIOD_SECONDS * SECOND
        ranges = [(service, self._origin + period * length, self._origin + (period + 1) * length)
                  for service in SERVICES for period in periods]
        for service in SERVICES:
            times = [line["timestamp"] for lines in self.batches.values() for line in lines
                     if line["service"] == service] or [self._origin]
            ranges += [(service, max(times), max(times) + SECOND), (service, min(times) + 1 - SECOND, min(times) + 1)]
        with ThreadPoolExecutor(6) as executor:
            differences = list(itertools.chain.from_iterable(executor.map(
                lambda case: self._compare_range(case[0], *case[1]), itertools.product(self.urls, ranges))))
        self._recorder.expect_equal(promise, f"wrong answers {stage}", [len(differences), differences[:2]], [0, []])
