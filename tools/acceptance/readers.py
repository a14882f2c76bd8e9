"""The query load: counts, lookups, paged exports, a tail, and the replicas' descriptions of themselves."""

import random
import time
from typing import Any

from harness import Response

from .batches import SERVICES, Line, compute_digest
from .client import Client
from .record import Recorder
from .writers import Writers

_HALF_RANGE_NANOSECONDS = 50 * 86400 * 10**9  # Covers arrival times from a gateway whose clock is 40 days off.
_COMPARED_SELECTOR = '{service=~"svc-.*"}'


def summarize_line(line: Line) -> list[Any]:
    """Returns [batch, index, digest, timestamp, shard, block, service]."""
    shard, block = line.pop("_shard"), line.pop("_block")
    return [line.get("batch"), line.get("index"), compute_digest(line), line["timestamp"], shard, block,
            line["service"]]


class Readers:
    """A read's `scope` tells the checker which lines it asked for: service, min_batch, batch, index, shard, is_bulk."""

    def __init__(self, recorder: Recorder, client: Client, urls: list[str], writers: Writers, shard_count: int) -> None:
        self._recorder = recorder
        self._client = client
        self._urls = urls
        self._writers = writers
        self._shard_count = shard_count
        self._range = {"start": time.time_ns() - _HALF_RANGE_NANOSECONDS,
                       "end": time.time_ns() + _HALF_RANGE_NANOSECONDS}
        self._tail_cursor: str | None = None

    def read_random(self, generator: random.Random) -> None:
        url, choice = generator.choice(self._urls), generator.random()
        recent = {"min_batch": self._writers.batch_count - 200}
        batch, positions = self._writers.acknowledged[-1] if self._writers.acknowledged else (None, {})
        if choice < 0.15 or batch is None:
            self.count_batches(url, recent)
        elif choice < 0.2:
            self.count_batches(url, {"service": generator.choice(SERVICES)})
        elif choice < 0.3:
            self.count_batches(url, {"is_bulk": True})
        elif choice < 0.4:
            self._count_total(url, generator.choice(SERVICES))
        elif choice < 0.55:
            self.count_batches(url, {**recent, "shard": generator.randrange(self._shard_count)},
                               local="true", allow_stale=generator.choice(["true", None]))
        elif choice < 0.65:
            self.count_batches(url, recent, allow_stale="true", min_positions=",".join(
                f"{shard}:{position + generator.choice([0, 0, 0, 2])}" for shard, position in positions.items()))
        elif batch.is_bulk:
            self.count_batches(url, {"is_bulk": True})
        elif choice < 0.8:
            self._read_lines(url, f'{{trace_id="{batch.get_trace_id(0)}"}}', {"batch": batch.number, "index": 0})
        else:
            self._read_lines(url, f'{_COMPARED_SELECTOR} |= "/orders/{batch.number:07d} "', {"batch": batch.number})

    def count_batches(self, url: str, scope: dict[str, Any], **options: Any) -> None:
        if scope.get("is_bulk"):
            label, selector = "service", '{service=~"bulk-.*"}'
        else:
            label = "batch"
            selector = f'{{service="{scope["service"]}"}}' if "service" in scope else _COMPARED_SELECTOR
            selector += f" | batch >= {max(scope['min_batch'], 0)}" if "min_batch" in scope else ""
        start = self._recorder.get_time()
        response = self._client.get(url, "/api/v1/query", time=self._range["end"], shard=scope.get("shard"), **options,
                                    query=f"sum by ({label}) (count_over_time({selector}[100d]))")
        counts = [[int(series["labels"][label].removeprefix("bulk-")), series["values"][0][1]]
                  for series in response.parse_json()["series"]] if response.status == 200 else None
        self._record_read(url, start, response, scope, options, counts=counts)

    def _count_total(self, url: str, service: str) -> None:
        start = self._recorder.get_time()
        response = self._client.get(url, "/api/v1/query", time=self._range["end"],
                                    query=f'sum(count_over_time({{service="{service}"}}[100d]))')
        total = sum(series["values"][0][1]
                    for series in response.parse_json()["series"]) if response.status == 200 else None
        self._record_read(url, start, response, {"service": service}, {}, total=total)

    def _read_lines(self, url: str, query: str, scope: dict[str, Any]) -> None:
        start = self._recorder.get_time()
        response = self._client.get(url, "/api/v1/query", query=query, limit=1000, provenance="true", **self._range)
        lines = [summarize_line(line) for line in response.parse_json()["lines"]] if response.status == 200 else None
        self._record_read(url, start, response, scope, {}, lines=lines, direction="backward")

    def _record_read(self, url: str, start: float, response: Response, scope: dict[str, Any], options: dict[str, Any],
                     **result: Any) -> None:
        answer = {"positions": response.parse_json().get("positions"), "header_positions": response.get_positions(),
                  **result} if response.status == 200 else {"error": response.get_error()}
        self._recorder.add("read", url=url, start=start, status=response.status, scope=scope, options=options,
                           has_retry_after="retry-after" in response.headers, **answer)

    def export_lines(self, generator: random.Random, service: str | None, page_size: int, timeout: float) -> None:
        """Pages through a service, or through everything for the final audit, with a random node for each page."""
        direction, start = generator.choice(["forward", "backward"]), self._recorder.get_time()
        if (lines := self.export_all_pages(generator, service, page_size, timeout, direction)) is not None:
            self._recorder.add("export", start=start, scope={"service": service} if service else {}, lines=lines,
                               direction=direction, is_final=service is None)

    def export_all_pages(self, generator: random.Random, service: str | None, page_size: int, timeout: float,
                         direction: str) -> list[list[Any]] | None:
        """Returns None after `timeout` seconds."""
        cursor, lines, start = None, [], self._recorder.get_time()
        while self._recorder.get_time() < start + timeout:
            response = self._client.get(
                generator.choice(self._urls), "/api/v1/query", limit=page_size, provenance="true", cursor=cursor,
                query=f'{{service="{service}"}}' if service else _COMPARED_SELECTOR, direction=direction,
                timeout=2 if service else 20, **self._range)
            if response.status != 200:
                time.sleep(0.2)
                continue
            page = response.parse_json()
            lines += [summarize_line(line) for line in page["lines"]]
            cursor = page["next_cursor"]
            if cursor is None:
                return lines
        return None

    def poll_tail(self, generator: random.Random) -> int | None:
        """Returns the number of new lines, or None after a failure."""
        response = self._client.get(generator.choice(self._urls), "/api/v1/tail", query=_COMPARED_SELECTOR, timeout=3,
                                    cursor=self._tail_cursor, provenance="true", wait="1s",
                                    limit=generator.choice([7, 300, 5000]))
        if response.status == 400:
            self._recorder.add("tail_refusal", error=response.get_error())
            self._tail_cursor = None
        if response.status != 200:
            return None
        answer = response.parse_json()
        if self._tail_cursor is None:
            self._recorder.add("tail_start")
        self._tail_cursor = answer["next_cursor"]
        self._recorder.add("tail", lines=[summarize_line(line) for line in answer["lines"]])
        return len(answer["lines"])

    def describe_replica(self, generator: random.Random) -> None:
        url, shard = generator.choice(self._urls), generator.randrange(self._shard_count)
        response = self._client.get(url, f"/api/v1/shards/{shard}", timeout=2)
        if response.status == 200:
            replica = response.parse_json()
            replica["parts"] = [[part["first_block"], part["last_block"], part["rows"], part["checksum"]]
                                for part in replica["parts"]]
            self._recorder.add("replica", url=url, **replica)
        if response.status == 200 and replica["state"] == "active" and generator.random() < 0.3:
            response = self._client.get(url, f"/api/v1/shards/{shard}/log", timeout=2)
            if response.status == 200:
                self._recorder.add("log", url=url, shard=shard, entries=[
                    [entry["position"], entry["hash"], entry["previous_hash"]]
                    for entry in response.parse_json()["entries"][-100:]])
