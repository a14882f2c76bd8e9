"""The checker's result."""

from collections import Counter, defaultdict
from dataclasses import dataclass, field

PROMISES = {
    "P1": "acknowledged lines are on two replicas and in the log, and survive",
    "P2": "a replica shows each committed block exactly once",
    "P3": "replicas converge within 60 s",
    "P4": "a read reflects exactly its positions, and at least min_positions",
    "P5": "no insert without a store quorum, and refusals are final",
    "P6": "a retry is stored once, and different batches are all stored",
    "P7": "a query reflects every earlier acknowledgement, or fails",
    "P8": "acknowledged lines survive a power cut and a lost or rolled-back store",
    "P9": "overload is refused explicitly, in bounded memory, and fairly",
    "API": "exact values, order, paging, tail, and the format of errors",
    "HEALTH": "the reported health agrees with what inserts and queries get",
}
EXAMPLE_COUNT = 5


@dataclass
class Verdict:
    check_counts: Counter[str] = field(default_factory=Counter)
    violations: dict[str, list[str]] = field(default_factory=lambda: defaultdict(list))

    def expect(self, promise: str, condition: bool, message: str, *evidence: object) -> None:
        """Counts one check. `evidence` is formatted only for a violation."""
        self.check_counts[promise] += 1
        if not condition:
            self.violations[promise].append(" ".join([message, *map(str, evidence)]))

    def format_report(self) -> str:
        lines = []
        for promise, description in PROMISES.items():
            violations = self.violations.get(promise, [])
            result = "FAILED" if violations else "passed" if self.check_counts[promise] else "not exercised"
            lines.append(f"{promise:6} {result:13} {self.check_counts[promise]:9} checks {len(violations):6} violations"
                         f"  {description}")
            lines += [f"      {violation[:600]}" for violation in violations[:EXAMPLE_COUNT]]
        return "\n".join(lines)
