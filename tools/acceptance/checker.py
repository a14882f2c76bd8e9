"""Checks a record against the promises. It needs no cluster."""

import json
import operator
from typing import Any, Callable

from .history import History
from .checker_reads import check_reads
from .checker_replicas import check_replicas
from .checker_service import check_service
from .record import Event
from .verdict import Verdict

_SAFETY_PROMISES = ["P1", "P2", "P4", "P5", "P6", "P7", "IN1", "LOG1"]
_OPERATORS: dict[str, Callable[[Any, Any], bool]] = {
    # Compared as JSON text, because Python holds 1, 1.0 and True to be equal.
    "==": lambda actual, expected: json.dumps(actual, sort_keys=True) == json.dumps(expected, sort_keys=True),
    "<=": operator.le, ">=": operator.ge}


def check_record(events: list[Event]) -> Verdict:
    history, verdict = History(events), Verdict()
    check_reads(history, verdict)
    check_replicas(history, verdict)
    check_service(history, verdict)
    for comparison in history.events["comparison"]:
        verdict.check(comparison["promise"], _OPERATORS[comparison["operator"]](comparison["actual"],
                                                                                comparison["expected"]),
                      lambda: f"{comparison['subject']} at {comparison['time']:.1f} s: {comparison['actual']!r:.350}, "
                              f"expected {comparison['operator']} {comparison['expected']!r:.350}")
    verdict.measurements += [measurement["text"] for measurement in history.events["measurement"]]
    for exception in history.events["exception"]:
        verdict.check("CHECKER", False, lambda: str(exception["text"])[-900:])
    verdict.check("CHECKER", history.events["end"], lambda: "the record is incomplete")
    if history.batches:
        acknowledged = [entry.batch.line_count for entry in history.batches.values() if entry.acknowledgement]
        verdict.check("CHECKER", acknowledged, lambda: "no batch was acknowledged")
        verdict.measurements.append(f"{sum(acknowledged)} acknowledged lines, {len(history.events['insert'])} inserts, "
                                    f"{len(history.events['read'])} reads")
    broken = [promise for promise in [*_SAFETY_PROMISES, "P3"] if promise in verdict.violations]
    if history.batches:
        verdict.check("M1", not {"P1", "P6"} & set(broken), lambda: "lines were lost or duplicated")
    for scenario in history.events["scenario"]:
        for promise in scenario["promises"]:
            verdict.check(promise, not broken, lambda: f"its scenario broke {broken}")
    return verdict
