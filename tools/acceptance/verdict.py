"""The result of checking: for each promise, how many observations bore on it and which of them broke it."""

import collections
from dataclasses import dataclass, field
from typing import Callable


@dataclass
class Verdict:
    observation_counts: collections.Counter[str] = field(default_factory=collections.Counter)
    violations: dict[str, list[str]] = field(default_factory=lambda: collections.defaultdict(list))
    measurements: list[str] = field(default_factory=list)

    def check(self, promise: str, holds: object, describe: Callable[[], str]) -> None:
        self.observation_counts[promise] += 1
        if not holds:
            self.violations[promise].append(describe()[:900])

    def merge(self, other: "Verdict", source: str) -> None:
        self.observation_counts.update(other.observation_counts)
        for promise, descriptions in other.violations.items():
            self.violations[promise] += [f"{source}: {description}" for description in descriptions]

    def format_violations(self, limit: int) -> str:
        return "".join(f"  {promise} ({len(descriptions)}): {description}\n"
                       for promise, descriptions in sorted(self.violations.items())
                       for description in descriptions[:limit])
