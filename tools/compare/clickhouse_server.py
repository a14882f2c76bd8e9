"""Debian's ClickHouse server, for one-line requests, which the embedded engine would turn into a part each.

A Buffer table collects the rows for a second, as asynchronous inserts do in later versions. It answers from memory.
"""

import subprocess
import time
from collections.abc import Iterable, Iterator, Sequence
from concurrent.futures import ThreadPoolExecutor
from contextlib import closing, contextmanager
from pathlib import Path
from urllib.parse import urlencode

from clickhouse import LOW_CARDINALITY_COLUMNS, STRING_COLUMNS, describe_load
from cluster import Json
from harness import HttpClient
from harness.processes import get_cpu_seconds

CONFIG = """<yandex><path>{directory}/</path><listen_host>127.0.0.1</listen_host><http_port>{port}</http_port>
<logger><level>warning</level><console>1</console></logger><mark_cache_size>5368709120</mark_cache_size>
<keep_alive_timeout>60</keep_alive_timeout><compression><case><method>zstd</method></case></compression>
<users_config>config.xml</users_config><profiles><default><max_threads>1</max_threads></default></profiles>
<users><default><password/><profile>default</profile><quota>default</quota><networks><ip>127.0.0.1</ip></networks>
</default></users><quotas><default/></quotas></yandex>"""
# The server has a thread for each connection, so it cannot hold tens of thousands.
CONNECTION_COUNT = 8
START_TIMEOUT_SECONDS = 30


class ClickHouseServer:
    def __init__(self, pid: int, port: int) -> None:
        self.pid = pid
        self.port = port

    def execute_statement(self, statement: str, bodies: Sequence[bytes] = (b"",)) -> str:
        """Send one request for each body on one connection, and return the last response."""
        path = "/?" + urlencode({"query": statement})
        with closing(HttpClient()) as client:
            for body in bodies:
                response = client.post(f"http://127.0.0.1:{self.port}", path, body).require_success()
        return response.body.decode().strip()

    def wait_until_ready(self) -> None:
        deadline = time.monotonic() + START_TIMEOUT_SECONDS
        while True:
            try:
                self.execute_statement("SELECT 1")
                return
            except ConnectionRefusedError:
                if time.monotonic() > deadline:
                    raise
                time.sleep(0.2)

    def create_table(self, extra_columns: Sequence[str] = ()) -> None:
        """This version has no sub-second time type, so the timestamp stays text."""
        names = ("timestamp", *LOW_CARDINALITY_COLUMNS, *STRING_COLUMNS, *extra_columns)
        columns = ", ".join(f"{name} String" for name in names)
        self.execute_statement(f"CREATE TABLE lines ({columns}) ENGINE = MergeTree ORDER BY (service, timestamp)")
        self.execute_statement("CREATE TABLE buffer AS lines ENGINE = Buffer(default, lines, 1, 1, 1, 0, 1000000, 0, "
                               "100000000)")

    def measure_load(self, batches: Iterable[bytes], start_time: float) -> Json:
        """Insert the lines of one batch a second from the Unix time `start_time`, each in its own request."""
        time.sleep(max(start_time - time.time(), 0))
        start_cpu_seconds = get_cpu_seconds(self.pid)
        line_count = byte_count = 0
        with ThreadPoolExecutor(CONNECTION_COUNT) as executor:
            for index, batch in enumerate(batches):
                time.sleep(max(start_time + index - time.time(), 0))
                lines = batch.splitlines(keepends=True)
                shares = [lines[offset::CONNECTION_COUNT] for offset in range(min(CONNECTION_COUNT, len(lines)))]
                list(executor.map(self.execute_statement, ["INSERT INTO buffer FORMAT JSONEachRow"] * len(shares),
                                  shares))
                line_count += len(lines)
                byte_count += len(batch)
        self.execute_statement("OPTIMIZE TABLE buffer")
        cpu_seconds = get_cpu_seconds(self.pid) - start_cpu_seconds
        return describe_load(self.execute_statement, cpu_seconds, line_count, byte_count)


@contextmanager
def start_clickhouse_server(directory: Path, port: int) -> Iterator[ClickHouseServer]:
    """Needs Debian's clickhouse-server."""
    directory.mkdir(parents=True)
    config = directory / "config.xml"
    config.write_text(CONFIG.format(directory=directory, port=port))
    with subprocess.Popen(["clickhouse-server", f"--config-file={config}"], cwd=directory) as process:
        try:
            server = ClickHouseServer(process.pid, port)
            server.wait_until_ready()
            yield server
        finally:
            process.terminate()
