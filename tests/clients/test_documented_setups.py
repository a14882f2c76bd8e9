"""Every setup that docs/shippers calls exactly-once, through lost responses, a quota, its node's death and an outage.

All setups run at once, each behind its own proxy. OUTAGE_SECONDS sets the length of the outage.
"""

import math
import os
import shutil
import subprocess
import threading
import time
from collections import Counter
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack
from pathlib import Path

import pytest
from documented_setups import Shipper, has_javascript_runtime, list_setups
from failover_proxy import run_proxy
from harness import poll_until
from local_cluster import TIMEOUT_SECONDS, LocalCluster, wait_until

BASE_PORT = 6400
FIRST_INPUT_PORT = 6420
OUTAGE_SECONDS = float(os.environ.get("OUTAGE_SECONDS", 12))
OUTAGE_WRITE_INTERVAL_SECONDS = 0.4


class ObservedShipper:
    """A shipper behind a proxy that can drop the responses to stored batches."""

    def __init__(self, cluster, name, start, directory, input_port, exit_stack):
        self.cluster, self.name = cluster, name
        self.expected_counts = Counter()
        self.is_dropping = False
        self.has_dropped = threading.Event()
        self.is_acknowledged = threading.Event()
        self.has_exceeded_quota = threading.Event()
        self.failure = None
        # A shipper may block its writer during the outage.
        self.writer = ThreadPoolExecutor(1)
        exit_stack.callback(self.writer.shutdown, wait=False, cancel_futures=True)
        self.proxy = exit_stack.enter_context(run_proxy(cluster.get_process("node-0")["url"], self.filter_response))
        self.send_lines = start(Shipper(name, directory, self.proxy.server_port, input_port, exit_stack))

    def filter_response(self, status):
        if status == 429:
            self.has_exceeded_quota.set()
        if status >= 300:
            return
        if self.is_dropping:
            self.is_acknowledged.clear()
            self.has_dropped.set()
            raise ConnectionResetError
        self.is_acknowledged.set()

    def write_lines(self, lines):
        self.expected_counts.update(lines)
        self.writer.submit(self.send_lines, lines)

    def count_stored_lines(self):
        return Counter(line["message"] for line in self.cluster.export_lines(self.name))

    def wait_for_all_lines(self):
        """Records a failure instead of raising it, so that the other setups get their results."""
        def count_missing_lines():
            return (self.expected_counts - self.count_stored_lines()).total()

        # A backlog drains for as long as it needs, but must keep shrinking.
        while not self.failure and (missing_count := count_missing_lines()):
            time.sleep(0.5)
            if poll_until(lambda: count_missing_lines() < missing_count, TIMEOUT_SECONDS, 0.5) == math.inf:
                self.compare_lines()
        # Otherwise the next step could drop the response to this step's retry instead of that to its own batch.
        if not self.failure and not self.is_acknowledged.wait(TIMEOUT_SECONDS):
            self.failure = f"no retry was acknowledged within {TIMEOUT_SECONDS} s"
        self.compare_lines()

    def compare_lines(self):
        stored_counts = self.count_stored_lines()
        if not self.failure and stored_counts != self.expected_counts:
            self.failure = (f"lost: {list(self.expected_counts - stored_counts)[:5]}, "
                            f"duplicated: {list(stored_counts - self.expected_counts)[:5]}")


def write_lines(shippers, name, line_count):
    for shipper in shippers:
        shipper.write_lines([f"{name} {index}" for index in range(line_count)])


def store_without_response(shippers, name, line_count):
    """Returns when each shipper has a stored batch that is unacknowledged. Its retries get no response either."""
    for shipper in shippers:
        shipper.has_dropped.clear()
        shipper.is_dropping = True
    write_lines(shippers, name, line_count)
    wait_until(lambda: all(shipper.has_dropped.is_set() or shipper.failure for shipper in shippers),
               "each shipper has lost a response")


def resume_responses(shippers, url):
    for shipper in shippers:
        shipper.proxy.upstream_url, shipper.is_dropping = url, False
    with ThreadPoolExecutor(len(shippers)) as executor:
        list(executor.map(ObservedShipper.wait_for_all_lines, shippers))


def write_for_duration(shippers, name, duration_seconds):
    for index in range(round(duration_seconds / OUTAGE_WRITE_INTERVAL_SECONDS)):
        write_lines(shippers, f"{name} {index}", 20)
        time.sleep(OUTAGE_WRITE_INTERVAL_SECONDS)


def exceed_quota(cluster, shippers):
    """Returns when each shipper has got 429. Each filler request that passes uses the quota of three seconds."""
    def has_refused_all():
        cluster.send_request("POST", "/api/v1/insert", b"x" * 300_000, service="filler")
        return all(shipper.has_exceeded_quota.is_set() or shipper.failure for shipper in shippers)

    cluster.run_command("admin", "--tenant", "default", "set-quota", "--ingest-rate", "100kB")
    wait_until(has_refused_all, "each shipper has exceeded the quota")
    cluster.run_command("admin", "--tenant", "default", "set-quota", "--ingest-rate", "unlimited")


def inject_faults(cluster, shippers):
    urls = cluster.list_urls()
    # Equal batches are distinct events.
    for _ in range(2):
        write_lines(shippers, "repeated", 1)
        resume_responses(shippers, urls[0])

    store_without_response(shippers, "small batch", 1)
    exceed_quota(cluster, shippers)
    resume_responses(shippers, urls[0])

    store_without_response(shippers, "node death", 5000)
    cluster.kill_processes("node-0")
    resume_responses(shippers, urls[1])

    # The outage begins with a lost response. Inserts get 503 in its first half, and no response in its second.
    store_without_response(shippers, "before outage", 1)
    cluster.kill_processes("node-2")
    write_for_duration(shippers, "refused", OUTAGE_SECONDS / 2)
    cluster.kill_processes("node-1")
    write_for_duration(shippers, "unreachable", OUTAGE_SECONDS / 2)
    for index in range(3):
        cluster.run_cluster_command("start", f"node-{index}")
    cluster.wait_until_healthy()
    resume_responses(shippers, urls[2])

    write_lines(shippers, "after outage", 1)
    resume_responses(shippers, urls[2])
    # A late retry would add a duplicate. Its backoff grows with the outage, to at most 30 s.
    time.sleep(min(OUTAGE_SECONDS / 4, 45))
    for shipper in shippers:
        shipper.compare_lines()


def is_installed(program):
    return program is None or (has_javascript_runtime() if program == "node" else shutil.which(program) is not None)


@pytest.fixture(scope="module")
def failures(tmp_path_factory):
    subprocess.run([Path(__file__).with_name("install.sh")], check=True)
    with LocalCluster(tmp_path_factory.mktemp("cluster") / "data", BASE_PORT) as cluster, ExitStack() as exit_stack:
        shippers = [
            ObservedShipper(cluster, name, start, tmp_path_factory.mktemp(name), FIRST_INPUT_PORT + index, exit_stack)
            for index, (name, program, start) in enumerate(list_setups()) if is_installed(program)]
        inject_faults(cluster, shippers)
        return {shipper.name: shipper.failure for shipper in shippers}


@pytest.mark.parametrize(("name", "program"), [setup[:2] for setup in list_setups()])
def test_documented_setup_stores_each_line_once(failures, name, program):
    if name not in failures:
        pytest.skip(f"{program} is not installed")
    assert failures[name] is None


@pytest.mark.skipif(not has_javascript_runtime(), reason="needs node")
@pytest.mark.usefixtures("failures")  # It installs the SDK.
@pytest.mark.parametrize(("status", "main_code", "expected_batch_count"), [
    (200, "logger.emit({ body: 'a' }); provider.forceFlush(); await sleep(0); logger.emit({ body: 'b' });", 2),
    (409, "logger.emit({ body: 'a' }); logger.emit({ body: 'b' });", 1)], ids=["pending_flush", "conflict"])
def test_sdk_setup_sends_each_record_once_before_shutdown_returns(status, main_code, expected_batch_count):
    page = (Path(__file__).parents[2] / "docs/shippers/opentelemetry.md").read_text()
    program = page.partition("```js\n")[2].partition("```")[0] + f"""
        let batchCount = 0;
        globalThis.fetch = () => sleep(100).then(() => (batchCount++, new Response("", {{ status: {status} }})));
        {main_code}
        await provider.shutdown();
        console.log(batchCount);"""
    result = subprocess.run(["node", "--input-type=module", "-e", program], cwd=Path(__file__).parent, check=True,
                            stdout=subprocess.PIPE, timeout=TIMEOUT_SECONDS)
    assert int(result.stdout) == expected_batch_count
