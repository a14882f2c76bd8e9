"""Plants contradictions between the reported health and the results of requests."""

import pytest
from fault_testing.health_checks import HealthCheck
from fault_testing.history import HealthSample, Insert, Read
from fault_testing.verdict import Verdict

STATUSES = {
    "healthy": ("healthy", True, [], []),
    "degraded": ("degraded", True, [], []),
    "recent failures": ("degraded", True, [], [], 2),
    "healthy with recent failures": ("healthy", True, [], [], 2),
    "cut off": ("degraded", False, [], []),
    "cut off but healthy": ("healthy", False, [], []),
    "refusing": ("unavailable", True, ["0"], []),
    "other shard refusing": ("unavailable", True, ["1"], []),
    "unreadable": ("unavailable", True, [], ["0"]),
}
REQUESTS = {
    "acknowledged": lambda time: Insert("a", time, time + 0.5, positions={"0": 1}),
    "refused": lambda time: Insert("a", time, time + 0.5, 503, "disk_full"),
    "refused elsewhere": lambda time: Insert("b", time, time + 0.5, 503, "no_quorum"),
    "alternating": lambda time: REQUESTS["refused" if time % 2 else "acknowledged"](time),
    "one shard alternating": lambda time: (
        Insert("a", time, time + 0.5, positions={"1": 1}) if time == 6 else REQUESTS["alternating"](time)),
    "overloaded": lambda time: Insert("a", time, time + 0.5, 503, "overloaded"),
    "answered": lambda time: Read("a", time, time + 0.5, page_positions=[{"0": 1}]),
    "answered stale": lambda time: Read("a", time, time + 0.5, page_positions=[{"0": 1}], allows_stale=True),
    "failed": lambda time: Read("a", time, time + 0.5, 503, "no_quorum"),
}


def has_violation(status, request_kind, request_times=range(5, 15), sample_times=range(20)):
    check, verdict = HealthCheck(), Verdict()
    for record in [*(HealthSample("a", time, *STATUSES[status]) for time in sample_times),
                   *map(REQUESTS[request_kind], request_times)]:
        check.add_record(record)
    check.run_checks(verdict)
    assert verdict.check_counts["HEALTH"] > 0
    return bool(verdict.violations)


@pytest.mark.parametrize("status, request_kind", [
    ("healthy", "refused"), ("degraded", "refused"), ("cut off but healthy", "refused"), ("refusing", "failed"),
    ("unreadable", "refused"), ("refusing", "acknowledged"), ("unreadable", "answered"),
    ("recent failures", "refused"), ("degraded", "alternating"), ("healthy with recent failures", "alternating"),
    ("recent failures", "one shard alternating")])
def test_contradiction_is_a_violation_only_if_it_lasts_while_the_status_is_sampled(status, request_kind):
    assert has_violation(status, request_kind)
    assert not has_violation(status, request_kind, request_times=[1, 2, 3, 10, 11, 17])
    assert not has_violation(status, request_kind, sample_times=[0, 1, 18, 19])


@pytest.mark.parametrize("status, request_kind", [
    ("healthy", "acknowledged"), ("healthy", "overloaded"), ("degraded", "refused elsewhere"), ("cut off", "refused"),
    ("refusing", "refused"), ("other shard refusing", "acknowledged"), ("unreadable", "failed"),
    ("unreadable", "answered stale"), ("recent failures", "alternating")])
def test_true_status_passes(status, request_kind):
    assert not has_violation(status, request_kind)
