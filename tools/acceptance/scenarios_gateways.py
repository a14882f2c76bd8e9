"""Gateways that are slow, or flooded with queries, beside the recorded inserts and queries."""

import os
import signal
import socket
import threading
import time
import urllib.parse
from concurrent.futures import ThreadPoolExecutor
from contextlib import contextmanager
from typing import Iterator

from harness import make_tls_context, poll_until
from harness.namespaces import SECOND_CLIENT_ADDRESS

from .scenario import TENANTS, FaultRun, register_faults

_FLOOD_QUERIES = ['{service="svc-0"}', "{}", 'sum by (batch) (count_over_time({} |~ "took.*%d" [1h]))',
                  '{} |= "span %d"']


@contextmanager
def _slow_down_nodes(run: FaultRun, *indexes: int, pause_seconds: float = 0.6) -> Iterator[None]:
    """The nodes run for 30 ms between pauses, as on a host that other tenants saturate."""
    is_stopping, process_ids = threading.Event(), [run.cluster.processes[f"node-{index}"].pid for index in indexes]

    def pause_repeatedly() -> None:
        while not is_stopping.is_set():
            for signal_number, seconds in [(signal.SIGSTOP, pause_seconds), (signal.SIGCONT, 0.03)]:
                for process_id in process_ids:
                    os.kill(process_id, signal_number)
                time.sleep(seconds)

    run.cluster.note_action("slow_down", indexes)
    with ThreadPoolExecutor(1) as executor:
        future = executor.submit(pause_repeatedly)
        try:
            yield
        finally:
            is_stopping.set()
    future.result()


def _list_ready_nodes(run: FaultRun) -> list[int]:
    return [index for index, url in enumerate(run.cluster.urls) if run.cluster.client.get(url, "/ready").is_ok]


@register_faults("OP36", machine_count=4, tenants=TENANTS[:1])
def slow_down_gateways(run: FaultRun) -> None:
    """A slow gateway may send its clients away, but a load balancer must never be left without a node."""
    with run.expect_service("a gateway below the demotion's 250 ms", 3), _slow_down_nodes(run, 3, pause_seconds=0.15):
        time.sleep(15)
    with run.expect_service("one slow gateway", 3), _slow_down_nodes(run, 3):
        run.recorder.expect_at_most("OP36", "seconds until only the slow gateway fails /ready",
                                    poll_until(lambda: _list_ready_nodes(run) == [0, 1, 2], 30), 30)
        client = run.cluster.create_client()
        statuses = [client.post(run.cluster.urls[3], "/api/v1/insert", b"line\n", {"X-Scope-OrgID": "direct"}).status
                    for _ in range(20)]
        run.recorder.expect_equal("OP36", f"one URL fails twice in a row or is silent: {statuses}",
                                  0 in statuses or any(200 not in pair for pair in zip(statuses, statuses[1:])), False)
    for indexes in [(0, 1, 2), (0, 1, 2, 3)]:
        with _slow_down_nodes(run, *indexes):
            run.recorder.expect_equal("OP36", f"no node is ready while {indexes} are slow",
                                      poll_until(lambda: not _list_ready_nodes(run), 15) <= 15, False)
    run.recorder.expect_at_most("OP36", "seconds until all nodes are ready again",
                                poll_until(lambda: len(_list_ready_nodes(run)) == 4, 180), 180)


@contextmanager
def _abandon_queries(run: FaultRun) -> Iterator[None]:
    """From another address, 100 queries a second are sent and never read. Each connection is closed after 3 s."""
    is_stopping, token = threading.Event(), run.cluster.read_token("admin")
    context = make_tls_context(run.cluster.config_directory / "ca.pem")

    def send_queries(index: int) -> int:
        count, address = 0, run.cluster.machines[index % 2].address
        time.sleep(index / 100)
        while not is_stopping.is_set():
            query = _FLOOD_QUERIES[index // 2 % len(_FLOOD_QUERIES)].replace("%d", str(index * 1000 + count))
            target = f"/api/v1/query?{urllib.parse.urlencode({'query': query, 'limit': 5000})}"
            try:
                with socket.create_connection((address, 3100), 5, (SECOND_CLIENT_ADDRESS, 0)) as plain, \
                        context.wrap_socket(plain, server_hostname=address) as connection:
                    connection.sendall(f"GET {target} HTTP/1.1\r\nHost: flood\r\nAuthorization: Bearer {token}\r\n\r\n"
                                       .encode())
                    count += 1
                    is_stopping.wait(3)
            except OSError:
                is_stopping.wait(1)
        return count

    with ThreadPoolExecutor(300) as executor:
        counts = executor.map(send_queries, range(300))
        try:
            yield
        finally:
            is_stopping.set()
    run.recorder.expect_at_least("CHECKER", "abandoned queries", sum(counts), 600)


@register_faults("P9", machine_count=4, tenants=TENANTS[1:2])
def abandon_queries_through_faults(run: FaultRun) -> None:
    """The queries wait for a frozen node and for a store without a quorum. No credit or memory may stay taken."""
    with _abandon_queries(run):
        run.observe("a flood of queries", 8, ["inserts_fast", "inserts_succeed"])
        for names in [["node-3"], ["coordinator-0", "coordinator-1"], ["node-2", "node-3"]]:
            run.cluster.send_signal(signal.SIGSTOP, *names)
            time.sleep(5)
            run.cluster.send_signal(signal.SIGCONT, *names)
    run.recover()
    with run.expect_service("after the flood"):
        time.sleep(8)
