"""One tenant's only client. It waits for each acknowledgement, so exactly one answer to each query is right."""

import multiprocessing
import random
import time
import traceback
import urllib.parse
from contextlib import contextmanager
from typing import Any, Iterator, Sequence

from harness import Response, poll_until

from .batches import format_timestamp
from .client import Client
from .model_lines import SECOND, ModelLine, create_line, encode_loki_body, encode_native_body
from .model_queries import ModelQuery, create_queries
from .record import Recorder

_RETRY_SECONDS = 180
_COMPLETION_SECONDS = 120
_ALL_LINES = '{service=~"m-.*"}'


class ModelClient:
    """All tenants use the same services, queries and idempotency keys. The tenant "" sends no X-Scope-OrgID."""

    def __init__(self, recorder: Recorder, client: Client, urls: list[str], tenant: str, seed: int,
                 retention_seconds: float | None = None, deletion_probability: float = 0) -> None:
        self.client = client
        self.urls = urls
        self.lines: dict[int, ModelLine] = {}
        self.requests: list[tuple[str, bytes, dict[str, str]]] = []
        self.queries = create_queries(seed)
        self._recorder = recorder
        self._tenant = tenant
        self._headers = {"X-Scope-OrgID": tenant} if tenant else {}
        self._generator = random.Random(f"{seed}/{tenant}")
        self._retention_seconds = retention_seconds
        self._deletion_probability = deletion_probability
        self._send_times: list[float] = []
        self._matches: dict[ModelQuery, list[ModelLine]] = {query: [] for query in self.queries}
        self._fixed_end = time.time_ns() // SECOND * SECOND

    def send_with_retries(self, method: str, target: str, body: bytes | None = None,
                          headers: dict[str, str] | None = None) -> Response:
        deadline = time.monotonic() + _RETRY_SECONDS
        while True:
            response = self.client.send(method, self._select_url(), target, body,
                                        {**self._headers, **(headers or {})})
            if 200 <= response.status < 300:
                return response
            if not self._is_retryable(response) or time.monotonic() > deadline:
                raise RuntimeError(f"tenant {self._tenant!r}: {target} got {response.status} {response.get_error()}")
            time.sleep(0.1)

    def _select_url(self) -> str:
        return self._generator.choice(self.urls)

    def _is_retryable(self, response: Response) -> bool:
        return response.status in (0, 503)

    def _get_json(self, path: str, **parameters: Any) -> Any:
        return self.send_with_retries("GET", f"{path}?{urllib.parse.urlencode(parameters)}").parse_json()

    def insert_batch(self) -> None:
        count, first = self._generator.choice([1, 5, 40, 300, 300, 1500]), len(self._send_times)
        lines = [create_line(self._generator, number) for number in range(first, first + count)]
        self._send_times += [time.monotonic()] * count
        headers = {"Idempotency-Key": f"model-{len(self.requests)}", "Content-Type": "application/json"}
        self.requests.append(("/loki/api/v1/push", encode_loki_body(lines), headers) if self._generator.random() < 0.3
                             else ("/api/v1/insert", encode_native_body(lines), headers))
        self.send_with_retries("POST", *self.requests[-1])
        self.add_lines(lines)

    def add_lines(self, lines: list[ModelLine]) -> None:
        self.lines.update((line.number, line) for line in lines)
        for query, matches in self._matches.items():
            matches += filter(query.predicate, lines)

    def remove_lines(self, numbers: set[int]) -> None:
        self.lines = {number: line for number, line in self.lines.items() if number not in numbers}
        for matches in self._matches.values():
            matches[:] = [line for line in matches if line.number not in numbers]

    def delete_lines(self) -> None:
        """Deletes what one of the queries selects, in a range whose bounds are the timestamps of lines."""
        query = self._generator.choice([query for query in self.queries if self._matches[query]] or self.queries)
        start, end = sorted(self._generator.choices([line.nanoseconds for line in self._matches[query]] or [0], k=2))
        if start == end or self._generator.random() < 0.2:
            start, end = self._fixed_end - 3600 * SECOND, self._fixed_end + 3600 * SECOND
        numbers = {line.number for line in self._matches[query] if start <= line.nanoseconds < end}
        parameters = urllib.parse.urlencode({"query": query.selection, "start": start, "end": end})
        self._recorder.add("deletion", tenant=self._tenant, parameters=parameters, line_count=len(numbers))
        answer = self.send_with_retries("POST", f"/api/v1/admin/delete?{parameters}&dry_run=true").parse_json()
        if self._retention_seconds is None:
            self._recorder.expect_equal("DEL1", f"lines that {parameters} would delete", answer["lines"], len(numbers))
        self.send_with_retries("POST", f"/api/v1/admin/delete?{parameters}&scope={urllib.parse.quote(answer['scope'])}")
        self.remove_lines(numbers)
        self.check_query(query)

    def wait_for_deletions(self) -> None:
        def list_pending() -> list[Any]:
            return [deletion for deletion in self._get_json("/api/v1/admin/deletions")["deletions"]
                    if deletion["state"] == "hidden"]

        poll_until(lambda: not list_pending(), _COMPLETION_SECONDS)
        self._recorder.expect_equal("DEL2", f"incomplete deletions after {_COMPLETION_SECONDS} s", list_pending(), [])

    def _export_lines(self) -> list[dict[str, Any]]:
        """The query's text is new each time, so that no cached result can answer it."""
        return list(self._get_json("/api/v1/query", query=f'{_ALL_LINES} != "absent {time.time_ns()}"', limit=100000,
                                   start=self._fixed_end - 3600 * SECOND, end=time.time_ns() + 3600 * SECOND)["lines"])

    def _remove_expired_lines(self) -> bool:
        """Returns whether any line has expired since the last call."""
        if self._retention_seconds is None:
            return False
        expired = self.lines.keys() - {int(line["number"]) for line in self._export_lines()}
        self._recorder.expect_equal("OP13", f"lines of {self._tenant!r} that expired early", [
            number for number in expired
            if self._send_times[number] > time.monotonic() - self._retention_seconds][:5], [])
        self.remove_lines(expired)
        return bool(expired)

    def _compare_log_query(self, query: ModelQuery, end: int) -> list[Any]:
        """Returns the differences. Lines with equal timestamps may come in any order."""
        start, limit = end - query.range_seconds * SECOND, self._generator.choice([20, 100, 100, 1000])
        matches = [line for line in self._matches[query] if start <= line.nanoseconds < end]
        parameters = {"query": query.selection, "start": start, "end": end, "limit": limit,
                      "direction": query.direction}
        expected_times = sorted((line.nanoseconds for line in matches), reverse=query.direction == "backward")[:limit]
        if not query.has_parser() and self._generator.random() < 0.3:
            actual = sorted(([format_timestamp(int(value[0])), value[1]] for stream in self._get_json(
                "/loki/api/v1/query_range", **parameters)["data"]["result"] for value in stream["values"]),
                reverse=query.direction == "backward")
            known = {(format_timestamp(line.nanoseconds), line.message) for line in matches}
            differences: list[Any] = [entry for entry in actual if tuple(entry) not in known]
        else:
            lines = self._get_json("/api/v1/query", **parameters)["lines"]
            actual = [[line["timestamp"]] for line in lines]
            differences = self._find_wrong_lines(lines, {line.number: line for line in matches})
        if [entry[0] for entry in actual] != [format_timestamp(nanoseconds) for nanoseconds in expected_times]:
            differences.append(f"the timestamps of {len(actual)} lines differ from the {len(expected_times)} expected")
        return differences

    @staticmethod
    def _find_wrong_lines(lines: list[dict[str, Any]], remaining: dict[int, ModelLine]) -> list[Any]:
        """Returns the lines that are unexpected, repeated or altered, and removes all of `lines` from `remaining`."""
        return [line for line in lines if (expected := remaining.pop(int(line["number"]), None)) is None
                or not expected.create_event().items() <= line.items()]

    def _compare_metric_query(self, query: ModelQuery, end: int) -> list[Any]:
        start = query.list_steps(end)[0]
        answer = self._get_json("/api/v1/query", query=query.format_text(), start=start, end=end,
                                step=query.step_seconds)
        actual = {f"{round((seconds - start / SECOND) / query.step_seconds)} "
                  f"{series['labels'].get(query.group_label)}": value
                  for series in answer["series"] for seconds, value in series["values"]}
        expected = query.compute_samples(self._matches[query], end)
        return [[key, actual.get(key), expected.get(key)] for key in {*actual, *expected}
                if actual.get(key) != expected.get(key)]

    def check_query(self, query: ModelQuery) -> None:
        now = time.time_ns()
        end = self._generator.choice([now // 10**6 * 10**6, now // SECOND * SECOND, self._fixed_end])
        compare = self._compare_metric_query if query.function else self._compare_log_query
        while (differences := compare(query, end)) and self._remove_expired_lines():
            pass
        self._recorder.expect_equal("Q9", f"differences of {query.format_text()} until {end} for {self._tenant!r}",
                                    differences[:3], [])

    def check_all_lines(self, promise: str) -> None:
        self._remove_expired_lines()
        missing = dict(self.lines)
        wrong_lines = self._find_wrong_lines(self._export_lines(), missing)
        self._remove_expired_lines()
        self._recorder.expect_equal(
            promise, f"missing and wrong lines among the {len(self.lines)} of {self._tenant!r}",
            [len(missing.keys() & self.lines.keys()), len(wrong_lines), wrong_lines[:1]], [0, 0, []])
        for query in self.queries:
            self.check_query(query)

    def run_round(self) -> None:
        self.insert_batch()
        if self._deletion_probability and self._generator.random() < self._deletion_probability:
            self.delete_lines()
        if self._retention_seconds is None and self._generator.random() < 0.2:
            self.send_with_retries("POST", *self._generator.choice(self.requests))
        self._remove_expired_lines()
        for query in self._generator.sample(self.queries, 14):
            self.check_query(query)

    def audit_tenant(self) -> None:
        self.insert_batch()
        self.check_all_lines("TEN1")
        if self._deletion_probability:
            self.wait_for_deletions()
            for request in self.requests[-40:] if self._retention_seconds is None else []:
                self.send_with_retries("POST", *request)
            self.check_all_lines("DEL1")
        self._check_sensitivity()

    def _check_sensitivity(self) -> None:
        """Shows that the comparison can fail: it must notice one line that the model lacks."""
        while not (query := next((query for query in self.queries if query.function in ("count", "bytes")
                                  and self._matches[query]), None)):
            self.insert_batch()
        line = self._matches[query].pop()
        self._recorder.expect_at_least("CHECKER", "differences from a model that lacks one line",
                                       len(self._compare_metric_query(query, line.nanoseconds)), 1)
        self._matches[query].append(line)


@contextmanager
def run_model_clients(recorder: Recorder, clients: Sequence[ModelClient]) -> Iterator[None]:
    """Runs each client in a process of its own during the block. Enter it before any thread has started."""
    context = multiprocessing.get_context("fork")
    is_stopping = context.Event()

    def run_client(client: ModelClient) -> None:
        try:
            while not is_stopping.wait(0.3):
                client.run_round()
            client.audit_tenant()
        except Exception:
            recorder.add("exception", text=traceback.format_exc())

    processes = [context.Process(target=run_client, args=(client,), daemon=True) for client in clients]
    for process in processes:
        process.start()
    yield
    is_stopping.set()
    for process in processes:
        process.join()
