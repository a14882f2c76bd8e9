"""A fixed set of queries, each with its evaluation in Python. Clients repeat them, as a dashboard does."""

import collections
import random
import re
from dataclasses import dataclass
from typing import Callable

from .model_lines import SECOND, ModelLine

Predicate = Callable[[ModelLine], bool]
Samples = dict[str, float]

_SELECTORS: list[tuple[str, Predicate]] = [
    ('{service="m-0"}', lambda line: line.labels["service"] == "m-0"),
    ('{service="m-3"}', lambda line: line.labels["service"] == "m-3"),
    ('{service=~"m-.*"}', lambda line: True),
    ('{service=~"m-.*", level="error"}', lambda line: line.labels["level"] == "error"),
    ('{service="m-1", pod="p1"}', lambda line: (line.labels["service"], line.labels["pod"]) == ("m-1", "p1"))]
_STAGES: list[tuple[str, Predicate]] = [
    ("", lambda line: True),
    ("", lambda line: True),
    ('|= "timeout"', lambda line: "timeout" in line.message),
    ('!= "200"', lambda line: "200" not in line.message),
    ('|= `"status":503`', lambda line: '"status":503' in line.message),
    ('|= `03 route=/`', lambda line: "03 route=/" in line.message),
    ('|~ `(?i)refused|u1\\d`', lambda line: bool(re.search(r"(?i)refused|u1\d", line.message))),
    ("| took > 900", lambda line: int(line.labels["took"]) > 900),
    ('| request_id="7000000000000007"', lambda line: line.labels["request_id"] == "7000000000000007"),
    ("| json | status >= 404", lambda line: line.parser == "json" and line.parsed_labels["status"] != "200"),
    ('| json | user_id="u3"', lambda line: line.parser == "json" and line.parsed_labels["user_id"] == "u3"),
    ('| json | note=~"é.*|say .hi."', lambda line: line.parser == "json" and line.parsed_labels["note"][:1] in [*"és"]),
    ('| logfmt | route="/a"', lambda line: line.parser == "logfmt" and line.parsed_labels["route"] == "/a"),
    ('| logfmt | note="a b"', lambda line: line.parser == "logfmt" and line.parsed_labels["note"] == "a b")]


def _compute_quantile(values: list[int]) -> float:
    ordered, rank = sorted(values), 0.75 * (len(values) - 1)
    return ordered[int(rank)] + (ordered[min(int(rank) + 1, len(values) - 1)] - ordered[int(rank)]) * (rank % 1)


_REDUCERS: dict[str, Callable[[list[int]], float]] = {
    "count": len, "bytes": sum, "sum": sum, "max": max, "quantile": _compute_quantile}


@dataclass(frozen=True, eq=False)
class ModelQuery:
    """A log query if `function` is empty. A metric query is evaluated at four steps."""

    selection: str
    predicate: Predicate
    range_seconds: int
    function: str
    group_label: str
    step_seconds: int
    direction: str

    def has_parser(self) -> bool:
        return "| json" in self.selection or "| logfmt" in self.selection

    def format_text(self) -> str:
        if not self.function:
            return self.selection
        unwrap = "" if self.function in ("count", "bytes") else f"| unwrap {'cost' if self.has_parser() else 'took'}"
        argument = f"{self.selection} {unwrap} [{self.range_seconds}s]"
        if self.function in ("max", "quantile"):
            quantile = "0.75, " if self.function == "quantile" else ""
            return f"{self.function}_over_time({quantile}{argument}) by ({self.group_label})"
        return f"sum by ({self.group_label}) ({self.function}_over_time({argument}))"

    def list_steps(self, end: int) -> list[int]:
        return [end - index * self.step_seconds * SECOND for index in [3, 2, 1, 0]]

    def compute_samples(self, matches: list[ModelLine], end: int) -> Samples:
        """Returns the value for each "STEP_INDEX LABEL_VALUE"."""
        values = collections.defaultdict(list)
        for index, instant in enumerate(self.list_steps(end)):
            start = instant - self.range_seconds * SECOND
            for line in [line for line in matches if start < line.nanoseconds <= instant]:
                group = line.labels.get(self.group_label) or line.parsed_labels[self.group_label]
                values[f"{index} {group}"].append(
                    len(line.message.encode()) if self.function == "bytes"
                    else int(line.parsed_labels["cost"] if self.has_parser() else line.labels["took"]))
        return {key: _REDUCERS[self.function](group_values) for key, group_values in values.items()}


def create_queries(seed: int) -> list[ModelQuery]:
    """Returns a log query and a metric query for each stage. All tenants use the same ones."""
    generator = random.Random(seed)

    def create_query(stage: str, predicate: Predicate, function: str) -> ModelQuery:
        selector, is_selected = generator.choice(_SELECTORS[:1] * 2 + _SELECTORS)
        labels = ["service", "level", "pod"] + ["route", "status"] * stage.startswith(("| json", "| logfmt"))
        return ModelQuery(f"{selector} {stage}", lambda line: is_selected(line) and predicate(line),
                          generator.choice([10, 60, 300, 3600]), function, generator.choice(labels),
                          generator.choice([1, 5, 60]), generator.choice(["backward"] * 3 + ["forward"]))

    return [create_query(stage, predicate, function) for stage, predicate in _STAGES
            for function in ["", generator.choice(["count", *_REDUCERS])]]
