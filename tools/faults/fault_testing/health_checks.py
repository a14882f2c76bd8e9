"""Compares each node's /api/v1/status with the results of the inserts and queries that the same node received.

A status may lag behind a fault, and an outage may fall between two samples. So only a contradiction that lasts counts.
"""

import bisect
import itertools
from collections import defaultdict
from dataclasses import dataclass, field
from typing import Callable, Iterable, NamedTuple

from .history import HealthSample, Insert, Read, Record
from .verdict import Verdict

MAX_CONTRADICTION_SECONDS = 6.0
# Observations that are further apart than this say nothing about the time between them.
MAX_GAP_SECONDS = 2.5


class Interval(NamedTuple):
    start_time: float
    end_time: float


@dataclass
class _Outcomes:
    """Of one kind of request at one node."""
    failures: list[Interval] = field(default_factory=list)
    successes: dict[str, list[Interval]] = field(default_factory=lambda: defaultdict(list))  # By shard.

    def add_request(self, request: Insert | Read, served_shards: Iterable[str]) -> None:
        # Overload refuses one service or query, not a shard.
        if request.status >= 500 and request.error_code != "overloaded":
            self.failures.append(Interval(request.start_time, request.end_time))
        for shard in served_shards:
            self.successes[shard].append(Interval(request.end_time, request.end_time))


def _merge_intervals(intervals: Iterable[Interval]) -> list[Interval]:
    merged: list[Interval] = []
    for interval in sorted(intervals):
        if merged and interval.start_time <= merged[-1].end_time + MAX_GAP_SECONDS:
            merged[-1] = Interval(merged[-1].start_time, max(merged[-1].end_time, interval.end_time))
        else:
            merged.append(interval)
    return merged


def _find_periods(samples: list[HealthSample], makes_claim: Callable[[HealthSample], bool]) -> list[Interval]:
    """The periods throughout which the samples make one claim."""
    return [period for is_claimed, run in itertools.groupby(samples, makes_claim) if is_claimed
            for period in _merge_intervals(Interval(sample.time, sample.time) for sample in run)]


def _split_periods(periods: list[Interval], events: list[Interval]) -> list[Interval]:
    times = sorted(event.end_time for event in events)
    return [Interval(*pair) for start_time, end_time in periods for pair in itertools.pairwise(
        [start_time, *times[bisect.bisect(times, start_time):bisect.bisect(times, end_time)], end_time])]


def _claims_all_inserts(sample: HealthSample) -> bool:
    return sample.reaches_store and not sample.refusing_shards


def _check_claim(claim: str, periods: list[Interval], contradictions: list[Interval], verdict: Verdict) -> None:
    contradictions = _merge_intervals(contradictions)
    for period in periods:
        overlaps = [Interval(max(period.start_time, start_time), min(period.end_time, end_time))
                    for start_time, end_time in contradictions]
        lasting = [overlap for overlap in overlaps if overlap.end_time - overlap.start_time > MAX_CONTRADICTION_SECONDS]
        verdict.expect("HEALTH", not lasting, f"{claim}, but its requests show the opposite during", lasting)


class HealthCheck:
    def __init__(self) -> None:
        self._samples: dict[str, list[HealthSample]] = defaultdict(list)
        self._inserts: dict[str, _Outcomes] = defaultdict(_Outcomes)
        self._queries: dict[str, _Outcomes] = defaultdict(_Outcomes)

    def add_record(self, record: Record) -> None:
        if isinstance(record, HealthSample):
            self._samples[record.url].append(record)
        elif isinstance(record, Insert):
            # A retry can be acknowledged without a commit.
            self._inserts[record.url].add_request(record, [] if record.deduplicated_count else record.positions)
        elif isinstance(record, Read) and record.local_shard is None and not record.allows_stale:
            # Further pages go to other nodes.
            if len(record.page_positions) == (1 if record.status == 200 else 0):
                self._queries[record.url].add_request(record, itertools.chain(*record.page_positions))

    def run_checks(self, verdict: Verdict) -> None:
        for url, samples in self._samples.items():
            samples.sort(key=lambda sample: sample.time)
            inserts, queries = self._inserts[url], self._queries[url]
            claim = f"{url} reports that it reaches the store and every shard accepts inserts"
            _check_claim(f"{claim}, without a recent failure", _find_periods(
                samples, lambda sample: _claims_all_inserts(sample) and sample.recent_insert_failure_count == 0),
                inserts.failures, verdict)
            # A node that admits failures still claims that each shard acknowledges inserts between them.
            periods = _find_periods(samples, _claims_all_inserts)
            for successes in list(inserts.successes.values()) or [[]]:
                _check_claim(claim, _split_periods(periods, successes), inserts.failures, verdict)
            _check_claim(f"{url} reports that every shard serves queries",
                         _find_periods(samples, lambda sample: not sample.unreadable_shards), queries.failures, verdict)
            _check_claim(f"{url} reports a healthy cluster",
                         _find_periods(samples, lambda sample: sample.health == "healthy"),
                         inserts.failures + queries.failures, verdict)
            for shard in {shard for sample in samples for shard in sample.refusing_shards + sample.unreadable_shards}:
                _check_claim(f"{url} reports that shard {shard} refuses inserts",
                             _find_periods(samples, lambda sample: shard in sample.refusing_shards),
                             inserts.successes[shard], verdict)
                _check_claim(f"{url} reports that queries of shard {shard} fail",
                             _find_periods(samples, lambda sample: shard in sample.unreadable_shards),
                             queries.successes[shard], verdict)
