"""The inputs on which Wintrail and ClickHouse are compared."""

import sys
from dataclasses import dataclass
from pathlib import Path

from cluster import DEFAULT_BIN_DIRECTORY

SERVICES_PER_SHARD = 500
# ClickHouse drops each field that has no column.
CONTAINER_COLUMNS = ("stream", "kubernetes")
NESTED_COLUMNS = ("request", "response", "context", "usage", "tags")
REQUEST_COLUMNS = ("method", "route", "status", "duration_ms", "bytes", "customer_id", "request_id")


@dataclass(frozen=True)
class Scenario:
    # About 8.4 MB/s, the share of one of 60 shards at 2M lines/s, unless the clients are the limit.
    lines_per_shard_second: int
    # "reference" and "corpus" are replayed; the rest are shapes of wintrail-bench.
    source: str
    clients: str = "agents"
    # Top-level fields beyond the usual six.
    extra_columns: tuple[str, ...] = ()

    def is_replayed(self) -> bool:
        # wintrail-bench generates on its sending thread, where batches of 40 ms each would queue for up to 250 ms.
        return self.source in ("reference", "corpus") or self.clients == "large"


SCENARIOS = {
    "reference": Scenario(33_334, "reference"),
    "standard": Scenario(33_334, "standard"),
    "incident": Scenario(33_334, "incident", extra_columns=CONTAINER_COLUMNS + NESTED_COLUMNS + REQUEST_COLUMNS),
    "direct": Scenario(33_334, "standard", clients="direct"),
    "one-line": Scenario(1_000, "standard", clients="one-line"),
    "large": Scenario(33_334, "standard", clients="large"),
    "container": Scenario(17_000, "container", extra_columns=CONTAINER_COLUMNS),
    "nested": Scenario(4_200, "nested", extra_columns=NESTED_COLUMNS),
    "stack-trace": Scenario(2_700, "stack-trace"),
    "real": Scenario(33_334, "corpus"),
}


@dataclass(frozen=True)
class Producers:
    """Builds the commands that write a scenario's lines to standard output."""

    reference_generator: Path | None
    corpus_directory: Path | None

    def make_command(self, scenario: Scenario, rate: int, duration: int, service_count: int, start_time: float,
                     stream_index: int) -> list[str]:
        start_ns = int(start_time) * 10**9
        arguments: list[object] = ["--lines", rate * duration, "--rate", rate, "--services", service_count]
        if scenario.source == "reference":
            if not self.reference_generator:
                raise SystemExit("the reference scenario needs --reference-generator")
            arguments = [self.reference_generator, *arguments, "--start-ns", start_ns, "--stream", stream_index]
        elif scenario.source == "corpus":
            if not self.corpus_directory:
                raise SystemExit("the real scenario needs --corpus-directory, from collect_real_logs")
            arguments = [sys.executable, Path(__file__).with_name("replay_corpus.py"), self.corpus_directory,
                         *arguments, "--start-ns", start_ns, "--stream", stream_index]
        else:
            arguments = [DEFAULT_BIN_DIRECTORY / "wintrail-bench", "generate", "--shape", scenario.source, *arguments,
                         "--start-time", start_ns, "--seed", stream_index + 1]
        return [str(argument) for argument in arguments]
