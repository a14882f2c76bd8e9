"""The insert load: open-loop batches with retries, concurrent duplicates, late resends and abandoned batches."""

import dataclasses
import gzip
import random
import threading
import time
from concurrent.futures import ThreadPoolExecutor

from .batches import Batch
from .client import Client
from .record import Recorder

BULK_LINE_COUNT = 4000
_MAX_RETRYING_BATCHES = 150


class Writers:
    def __init__(self, recorder: Recorder, client: Client, urls: list[str]) -> None:
        self._recorder = recorder
        self._client = client
        self._urls = urls
        self._lock = threading.Lock()
        self._retry_slots = threading.Semaphore(_MAX_RETRYING_BATCHES)
        self.batch_count = 0
        self.acknowledged: list[tuple[Batch, dict[str, int]]] = []
        self.retry_deadline = float("inf")
        self._uncertain_batches: set[Batch] = set()

    def write_batch(self, generator: random.Random) -> None:
        choice = generator.random()
        if choice < 0.08 and self.acknowledged:
            self.send_attempt(generator.choice(self.acknowledged)[0], generator.choice(self._urls))
            return
        is_bulk = choice > 0.85
        batch = self.create_batch(BULK_LINE_COUNT if is_bulk else generator.choice([1, 1, 5, 30, 30, 150]), is_bulk)
        if generator.random() < 0.1:
            duplicate = threading.Thread(target=self.send_attempt, args=(batch, generator.choice(self._urls)))
            duplicate.start()
            self._send_with_retries(batch, generator)
            duplicate.join()
        elif generator.random() < 0.25:  # Never retried, so that a `refused` outcome can be held to its word.
            self.send_attempt(batch, generator.choice(self._urls))
        else:
            self._send_with_retries(batch, generator)

    def create_batch(self, line_count: int, is_bulk: bool) -> Batch:
        with self._lock:
            self.batch_count += 1
            batch = Batch(self.batch_count, line_count, time.time_ns(), is_bulk)
        self._recorder.add("batch", batch=dataclasses.asdict(batch))
        return batch

    def _send_with_retries(self, batch: Batch, generator: random.Random) -> None:
        if self.send_attempt(batch, generator.choice(self._urls)) or not self._retry_slots.acquire(blocking=False):
            return
        delay = 0.05
        while time.monotonic() < self.retry_deadline and not self.send_attempt(batch, generator.choice(self._urls)):
            time.sleep(delay)
            delay = min(2 * delay, 1.5)
        self._retry_slots.release()

    def send_attempt(self, batch: Batch, url: str) -> bool:
        """One batch in five has no key if it has ten trace ids. Compression differs between attempts."""
        body, headers = batch.create_body(), {}
        if batch.is_bulk or batch.number % 5 or batch.line_count < 10:
            headers["Idempotency-Key"] = f"batch-{batch.number}"
        if not batch.is_bulk and time.monotonic_ns() // 1000 % 3 == 0:
            body, headers["Content-Encoding"] = gzip.compress(body, 1), "gzip"
        target = "/api/v1/insert" + (f"?service={batch.get_service(0)}" if batch.is_bulk else "")
        start = self._recorder.get_time()
        response = self._client.send("POST", url, target, body, headers)
        is_acknowledged = response.status == 200
        answer = response.parse_json() if is_acknowledged else {"error": response.get_error()}
        self._recorder.add("insert", batch=batch.number, url=url, start=start, status=response.status,
                           has_retry_after="retry-after" in response.headers, **answer)
        if is_acknowledged:
            self.acknowledged.append((batch, answer["positions"]))
        elif answer["error"].get("outcome") != "refused":
            self._uncertain_batches.add(batch)
        return is_acknowledged

    def resolve_uncertain_batches(self, generator: random.Random) -> None:
        """Retries each abandoned batch whose outcome is unknown, since it could otherwise appear during the audit."""
        self.retry_deadline = time.monotonic() + 60
        with ThreadPoolExecutor(100) as executor:
            list(executor.map(lambda batch: self._send_with_retries(batch, generator),
                              self._uncertain_batches - {batch for batch, _ in self.acknowledged}))
