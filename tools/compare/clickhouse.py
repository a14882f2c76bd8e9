"""Current ClickHouse, from the official chdb npm package, as one unreplicated MergeTree table without fsync."""

import json
import os
import subprocess
import time
from collections.abc import Callable, Iterable, Iterator, Sequence
from contextlib import contextmanager
from pathlib import Path

from cluster import Json
from harness.processes import get_cpu_seconds

CHDB_PACKAGE = "chdb@3.4.0"
DEFAULT_PACKAGE_DIRECTORY = Path(__file__).resolve().parents[2] / "build/chdb"
# The merge pool of clickhouse-server; the embedded default is two threads.
CONFIG = ("<clickhouse><background_pool_size>16</background_pool_size>"
          "<send_crash_reports><enabled>false</enabled></send_crash_reports></clickhouse>")
LOW_CARDINALITY_COLUMNS = ("service", "level", "host")
STRING_COLUMNS = ("trace_id", "message")
# Threads and parallel parsing shorten an insert but cost more CPU.
INSERT_SETTINGS = "max_threads = 1, max_insert_threads = 1, input_format_parallel_parsing = 0"
# One thread takes the least CPU time.
QUERY_SETTINGS = "max_threads = 1, use_query_cache = 0, use_query_condition_cache = 0"


def make_input_structure(extra_columns: Sequence[str]) -> str:
    """Parsing into String and converting whole blocks costs half as much as parsing into LowCardinality."""
    strings = [f"{name} String" for name in LOW_CARDINALITY_COLUMNS + STRING_COLUMNS]
    extra = [column.replace("LowCardinality(String)", "String") if "JSON" not in column else column
             for column in extra_columns]
    return ", ".join(["timestamp DateTime64(9, \\'UTC\\')", *strings, *extra])


def describe_load(execute_statement: Callable[[str], str], cpu_seconds: float, line_count: int,
                  byte_count: int) -> Json:
    """Check that the table `lines` holds every line, and return the figures of the load."""
    row_count, stored_bytes = map(int, execute_statement(
        "SELECT sum(rows), sum(bytes_on_disk) FROM system.parts WHERE active AND table = 'lines'").split())
    if row_count != line_count:
        raise RuntimeError(f"ClickHouse stored {row_count} rows, expected {line_count}")
    return {"version": execute_statement("SELECT version()"), "line_count": line_count, "cpu_seconds": cpu_seconds,
            "lines_per_cpu_second": line_count / cpu_seconds, "stored_bytes_per_line": stored_bytes / line_count,
            "megabytes_per_cpu_second": byte_count / 1e6 / cpu_seconds}


class ClickHouse:
    def __init__(self, process: subprocess.Popen[str], directory: Path) -> None:
        self.process = process
        self.directory = directory
        self.input_structure = make_input_structure([])

    def execute_statements(self, *statements: str) -> str:
        """Return the result of the last statement as TSV."""
        assert self.process.stdin and self.process.stdout
        print(json.dumps(statements), file=self.process.stdin, flush=True)
        response = json.loads(self.process.stdout.readline())
        if "error" in response:
            raise RuntimeError(f"ClickHouse failed on {statements[0][:200]!r}: {response['error']}")
        return str(response["output"]).strip()

    def get_cpu_seconds(self) -> float:
        return get_cpu_seconds(self.process.pid)

    def select_rows(self, query: str) -> list[Json]:
        return [json.loads(line) for line in self.execute_statements(f"{query} FORMAT JSONEachRow").split("\n") if line]

    def create_table(self, extra_columns: Sequence[str] = (), indexes: Sequence[str] = (),
                     typed_columns: Sequence[str] = (), computed_columns: Sequence[str] = (),
                     settings: str = "") -> None:
        """Create logs.lines. A nested object in an extra column is stored as its text, which is cheapest."""
        extra = [*(f"{name} String" for name in extra_columns), *typed_columns]
        columns = [f"{name} LowCardinality(String)" for name in LOW_CARDINALITY_COLUMNS]
        columns += [*(f"{name} String" for name in STRING_COLUMNS), *extra, *computed_columns]
        definitions = ["timestamp DateTime64(9, 'UTC') CODEC(Delta(8), ZSTD(1))"]
        definitions += [f"{column} CODEC(ZSTD(1))" for column in columns] + list(indexes)
        self.execute_statements("CREATE DATABASE logs", f"CREATE TABLE logs.lines ({', '.join(definitions)}) "
                                "ENGINE = MergeTree ORDER BY (service, timestamp)"
                                + (settings and f" SETTINGS {settings}"))
        self.input_structure = make_input_structure(extra)

    def insert_batch(self, ndjson: bytes) -> None:
        path = self.directory / "batch.ndjson"
        path.write_bytes(ndjson)
        self.execute_statements(f"INSERT INTO logs.lines SELECT * FROM file('{path}', JSONEachRow, "
                                f"'{self.input_structure}') SETTINGS {INSERT_SETTINGS}")
        path.unlink()

    def wait_for_merges(self, idle_seconds: int = 3) -> None:
        idle_count = 0
        while idle_count < idle_seconds:
            time.sleep(1)
            idle_count = idle_count + 1 if self.execute_statements("SELECT count() FROM system.merges") == "0" else 0

    def measure_load(self, batches: Iterable[bytes], start_time: float) -> Json:
        """Insert one batch a second from the Unix time `start_time`, and count CPU until the merges have finished."""
        time.sleep(max(start_time - time.time(), 0))
        start_cpu_seconds = self.get_cpu_seconds()
        line_count = byte_count = 0
        for index, batch in enumerate(batches):
            time.sleep(max(start_time + index - time.time(), 0))
            self.insert_batch(batch)
            line_count += batch.count(b"\n")
            byte_count += len(batch)
        self.wait_for_merges()
        cpu_seconds = self.get_cpu_seconds() - start_cpu_seconds
        return describe_load(self.execute_statements, cpu_seconds, line_count, byte_count)


@contextmanager
def start_clickhouse(directory: Path, package_directory: Path = DEFAULT_PACKAGE_DIRECTORY) -> Iterator[ClickHouse]:
    """Install chdb into `package_directory` if it is missing, and run it on `directory`."""
    if not (package_directory / "node_modules/chdb").exists():
        subprocess.run(["npm", "install", "--silent", "--prefix", package_directory, CHDB_PACKAGE], check=True)
    directory.mkdir(parents=True, exist_ok=True)
    (directory / "config.xml").write_text(CONFIG)
    command = ["node", str(Path(__file__).with_name("chdb_server.js")), f"{directory}/data", f"{directory}/config.xml"]
    environment = {**os.environ, "NODE_PATH": str(package_directory / "node_modules")}
    with subprocess.Popen(command, stdin=subprocess.PIPE, stdout=subprocess.PIPE, text=True, env=environment) as engine:
        yield ClickHouse(engine, directory)
