"""A model client that also checks the features which need the newest format version: quotas, usage and patterns."""

import time
from multiprocessing.synchronize import Event
from typing import Any

from harness import Response

from .model_client import ModelClient
from .model_lines import SECOND

# For a node that has not answered. The client would otherwise spend most of each fault in timeouts.
_AVOIDANCE_SECONDS = 20.0


class TenantClient(ModelClient):
    """Until `is_upgraded` is set, it only inserts and queries."""

    def __init__(self, is_upgraded: Event, *arguments: Any, **keywords: Any) -> None:
        super().__init__(*arguments, **keywords)
        self._is_upgraded = is_upgraded
        self._has_lines_of_previous_release = False
        self._quota_refusal_count = 0
        self._failure_times = dict.fromkeys(self.urls, -_AVOIDANCE_SECONDS)

    def _select_url(self) -> str:
        return self._generator.choice([url for url, failure_time in self._failure_times.items()
                                       if time.monotonic() - failure_time > _AVOIDANCE_SECONDS] or self.urls)

    def _is_retryable(self, response: Response) -> bool:
        if response.status == 0:
            self._failure_times[response.url] = time.monotonic()
        if response.status != 429:
            return super()._is_retryable(response)
        self._quota_refusal_count += 1
        error, seconds = response.get_error(), int(response.headers.get("retry-after", 0))
        self._recorder.expect_equal("TEN4", f"code, outcome and validity of Retry-After {seconds} of a 429",
                                    [error.get("code"), error.get("outcome"), 1 <= seconds <= 30],
                                    ["quota_exceeded", "refused", True])
        return True

    def delete_lines(self) -> None:
        if self._is_upgraded.is_set():
            super().delete_lines()

    def run_round(self) -> None:
        is_upgraded = self._is_upgraded.is_set()
        self._has_lines_of_previous_release |= not is_upgraded
        super().run_round()
        if is_upgraded:
            self._check_patterns()
            self._check_usage()

    def _compare_patterns(self) -> list[Any]:
        query = self._generator.choice(self.queries)
        end = time.time_ns()
        start = end - query.range_seconds * SECOND
        answer = self._get_json("/api/v1/patterns", query=query.selection, start=start, end=end)
        expected_count = sum(start <= line.nanoseconds < end for line in self._matches[query])
        comparisons = [("count", answer["count"], expected_count), ("sum of the patterns", sum(
            pattern["count"] for pattern in [*answer["patterns"], answer["remainder"]]), expected_count)]
        for pattern in self._generator.sample(answer["patterns"], min(1, len(answer["patterns"]))):
            lines = self._get_json("/api/v1/query", query=f"{query.selection} {pattern['filter']}", start=start,
                                   end=end, limit=100000)["lines"]
            comparisons.append((pattern["filter"], len(lines), pattern["count"]))
        return [[query.selection, *comparison] for comparison in comparisons if comparison[1] != comparison[2]]

    def _check_patterns(self) -> None:
        while (differences := self._compare_patterns()) and self._remove_expired_lines():
            pass
        self._recorder.expect_equal("PAT1", f"differences of the patterns of {self._tenant!r}", differences, [])

    def _check_usage(self) -> None:
        while (usage := self._get_json("/api/v1/usage")["tenants"][0])["stored_lines"] != len(
                self.lines) and self._remove_expired_lines():
            pass
        self._recorder.expect_equal("TEN5", f"stored_lines of {self._tenant!r}", usage["stored_lines"], len(self.lines))
        if self._retention_seconds is not None:  # The retry of a batch that has expired may be stored again.
            return
        for name, sent in [("received_lines", len(self._send_times)),
                           ("received_bytes", sum(len(body) for _, body, _ in self.requests))]:
            self._recorder.expect_at_most("TEN5", f"{name} of {self._tenant!r}", usage[name], sent)
            if not self._has_lines_of_previous_release:
                self._recorder.expect_at_least("TEN5", f"{name} of {self._tenant!r}", usage[name], sent)


class LimitedTenantClient(TenantClient):
    """Exceeds its quota. It sends nothing before the upgrade has ended, so that its usage is known exactly."""

    def run_round(self) -> None:
        if self._is_upgraded.is_set():
            super().run_round()

    def audit_tenant(self) -> None:
        self._recorder.expect_at_least("TEN4", "requests over the quota", self._quota_refusal_count, 1)
        super().audit_tenant()
