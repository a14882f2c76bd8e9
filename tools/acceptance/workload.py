"""Runs the writers and readers against a cluster, and audits it once the faults have stopped."""

import random
import threading
import time
import traceback
from concurrent.futures import ThreadPoolExecutor
from typing import Any, Callable

from harness import poll_until

from .batches import SERVICES
from .client import Client
from .readers import Readers
from .record import Recorder
from .writers import Writers

Action = Callable[[random.Random], Any]
CONVERGENCE_SECONDS = 60


class Workload:
    """`urls` is shared with the caller, which may add and remove nodes."""

    def __init__(self, recorder: Recorder, client: Client, urls: list[str], seed: int) -> None:
        self._recorder = recorder
        self._client = client
        self._urls = urls
        self._generator = random.Random(seed)
        self._is_stopping = threading.Event()
        self._executor = ThreadPoolExecutor(1000)
        self._threads: list[threading.Thread] = []
        self.writers = Writers(recorder, client, urls)
        self.readers = Readers(recorder, client, urls, self.writers, len(self.get_status()["shards"]))

    def get_status(self) -> dict[str, Any]:
        """Returns the status from the first node that answers, or an empty object."""
        for url in self._urls:
            response = self._client.get(url, "/api/v1/status", timeout=2)
            if response.status == 200:
                return dict(response.parse_json())
        return {}

    def start(self, insert_rate: float = 30) -> None:
        poll_until(lambda: self.readers.poll_tail(self._generator) is not None, 30)
        self._start_loop(self.writers.write_batch, insert_rate, is_open_loop=True)
        self._start_loop(self.readers.read_random, 25, is_open_loop=True)
        self._start_loop(self.readers.describe_replica, 15, is_open_loop=True)
        self._start_loop(self.readers.poll_tail, 20, is_open_loop=False)
        self._start_loop(lambda generator: self.readers.export_lines(
            generator, generator.choice(SERVICES[3:]), generator.choice([37, 500]), 30), 0.5, is_open_loop=False)

    def _start_loop(self, action: Action, rate: float, is_open_loop: bool) -> None:
        def run_action(seed: float) -> None:
            try:
                action(random.Random(seed))
            except Exception:
                self._recorder.add("exception", text=traceback.format_exc())

        def run_loop(generator: random.Random) -> None:
            while not self._is_stopping.wait(generator.expovariate(rate)):
                future = self._executor.submit(run_action, generator.random())
                if not is_open_loop:
                    future.result()

        self._threads.append(threading.Thread(target=run_loop, args=(random.Random(self._generator.random()),)))
        self._threads[-1].start()

    def stop(self, retry_seconds: float) -> None:
        self.writers.retry_deadline = time.monotonic() + retry_seconds
        self._is_stopping.set()
        for thread in self._threads:
            thread.join()
        self._executor.shutdown()

    def stop_and_audit(self) -> None:
        """Call at the moment when the last fault has been undone."""
        start = time.monotonic()
        poll_until(lambda: self.get_status().get("health") == "healthy", 30)
        time.sleep(2)
        self.stop(20)
        has_converged = poll_until(self._has_converged, CONVERGENCE_SECONDS) != float("inf")
        self._recorder.add("convergence", seconds=time.monotonic() - start, status=None if has_converged
                           else self.get_status(), replicas=self._last_part_sets)
        self.writers.resolve_uncertain_batches(self._generator)
        with self._recorder.open_window("final audit", ["queries_succeed", "inserts_succeed"], []):
            self._audit_lines()

    def _audit_lines(self) -> None:
        acknowledged = [batch for batch, _ in self.writers.acknowledged]
        with ThreadPoolExecutor(40) as executor:
            for batch in self._generator.sample(acknowledged, min(40, len(acknowledged))):
                executor.submit(self.writers.send_attempt, batch, self._generator.choice(self._urls))
        self.readers.export_lines(self._generator, None, 20000, 60)
        for url in self._urls:
            self.readers.count_batches(url, {"is_bulk": True})
        for shard, replica_urls in self._get_replica_urls().items():
            for url in replica_urls:
                self.readers.count_batches(url, {"shard": shard}, local="true")
        deadline = time.monotonic() + 60
        while self.readers.poll_tail(self._generator) != 0 and time.monotonic() < deadline:
            time.sleep(0.01)

    def _get_replica_urls(self) -> dict[int, list[str]]:
        status = self.get_status()
        urls = {node["name"]: node["url"] for node in status.get("nodes", [])}
        return {shard["shard"]: [urls[name] for name in shard["placement"]] for shard in status.get("shards", [])}

    def _has_converged(self) -> bool:
        self._last_part_sets = {shard: [self._get_part_set(url, shard) for url in urls]
                                for shard, urls in self._get_replica_urls().items()}
        return bool(self._last_part_sets) and all(sets[0] is not None and sets == [sets[0]] * 3
                                                  for sets in self._last_part_sets.values())

    def _get_part_set(self, url: str, shard: int) -> list[str] | None:
        response = self._client.get(url, f"/api/v1/shards/{shard}", timeout=2)
        replica = response.parse_json() if response.status == 200 else {}
        if replica.get("state") != "active" or replica["pending_parts"]:
            return None
        return [f"{part['name']}/{part['checksum']}" for part in replica["parts"]]
