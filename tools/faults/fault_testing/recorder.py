"""Concurrent clients that write every request and response to a history. They judge nothing."""

import gzip
import itertools
import random
import secrets
import threading
import time
from collections import deque
from concurrent.futures import Future, ThreadPoolExecutor
from dataclasses import dataclass, replace
from pathlib import Path
from typing import Callable

from harness import HttpClient

from . import readers
from .bodies import MAX_LATENESS_SECONDS, generate_body
from .history import (FORMAT_VERSION, NANOSECONDS_PER_SECOND, CopyProbe, Header, HistoryWriter, Insert, Positions, Read,
                      get_time)
from .observer import Observer
from .responses import DEFAULT_TIMEOUT_SECONDS, describe_request, parse_refusal

SERVICE_COUNT = 6
RETRY_PERIOD_SECONDS = 60
MAX_RESEND_AGE_SECONDS = 3300  # Within the hour in which a retry must be recognized.
AUDIT_WINDOW_SECONDS = 120
AUDIT_RETRY_SECONDS = 90
AUDIT_THREAD_COUNT = 8
MAX_GATEWAY_ATTEMPTS = 3
HEALTH_SAMPLER_COUNT = 4
MIN_HEALTH_INTERVAL_SECONDS = 0.5
# Each sample asks every node, so a large cluster is sampled less often.
HEALTH_INTERVAL_SECONDS_PER_NODE = 0.1


@dataclass
class RecorderOptions:
    writer_count: int = 12
    reader_count: int = 4
    think_time: float = 0.4  # Mean seconds between a client's operations.
    observation_interval: float = 0.4  # The same for the shard and log endpoints.
    seed: int = 1


@dataclass
class _Batch:
    body_id: str
    content: bytes
    key: str | None
    creation_time: float


class Recorder:
    """Writes only to services named after its run id, so it can share a cluster with other load."""

    def __init__(self, urls: list[str], path: Path, options: RecorderOptions, client: HttpClient) -> None:
        path.write_text("")
        self.writer = HistoryWriter(path)
        self.observer = Observer(urls, client, self.writer)
        self._urls = urls
        self._options = options
        self._client = client
        self._run_id = secrets.token_hex(3)
        self._services = [f"history-{self._run_id}-{index}" for index in range(SERVICE_COUNT)]
        self._body_numbers = itertools.count()
        self._sent_batches: deque[_Batch] = deque(maxlen=100_000)
        self._acknowledged_positions: Positions = {}
        self._start_time = get_time()
        self._stop_event = threading.Event()
        self._executor = ThreadPoolExecutor(options.writer_count + options.reader_count + 3 + HEALTH_SAMPLER_COUNT)
        self._futures: list[Future[None]] = []
        self.writer.write_record(Header(FORMAT_VERSION, self._run_id, urls))

    def start_clients(self) -> None:
        options = self._options
        clients = [self._write_batch] * options.writer_count + [self._read_window] * options.reader_count
        operations = [(operation, options.think_time) for operation in [*clients, self._follow_tail]]
        operations += [(operation, options.observation_interval)
                       for operation in (self._observe_replica, self._observe_log)]
        self._futures = [
            self._executor.submit(self._repeat_operation, operation, interval, random.Random(f"{options.seed}/{index}"))
            for index, (operation, interval) in enumerate(operations)]
        self._futures += [self._executor.submit(self._sample_health, url) for url in self._urls[:HEALTH_SAMPLER_COUNT]]

    def add_urls(self, urls: list[str]) -> None:
        """The observer shares the list."""
        self._urls.extend(urls)

    def stop_clients(self) -> None:
        """Raises the exception of a client that failed."""
        self._stop_event.set()
        for future in self._futures:
            future.result()

    def close(self) -> None:
        self._stop_event.set()
        self._executor.shutdown()
        self.observer.close()
        self.writer.close()

    def record_audit(self) -> None:
        """Reads every line through a gateway and from each replica, and each replica's log."""
        self.observer.refresh_placement()
        replicas = [(url, shard) for shard in self.observer.shards for url in self.observer.get_replica_urls(shard)
                    if self.observer.get_replica(url, shard) is not None]
        sources: list[tuple[list[str], str | None]] = [(self._urls, None)]
        sources += [([url], shard) for url, shard in replicas]
        end_timestamp = int(get_time()) + 1
        with ThreadPoolExecutor(AUDIT_THREAD_COUNT) as executor:
            for future in [executor.submit(self._audit_source, urls, shard, end_timestamp) for urls, shard in sources]:
                future.result()
        for url, shard in replicas:
            self.observer.record_log(url, shard)

    def _audit_source(self, urls: list[str], shard: str | None, end_timestamp: int) -> None:
        """Ends at a read that fails for AUDIT_RETRY_SECONDS. Earlier attempts are recorded as ordinary reads."""
        first_timestamp = int(self._start_time) - MAX_LATENESS_SECONDS - 1
        for service, start in itertools.product(self._services,
                                                range(first_timestamp, end_timestamp, AUDIT_WINDOW_SECONDS)):
            deadline = get_time() + AUDIT_RETRY_SECONDS
            while True:
                read = readers.read_lines(self._client, Read(
                    "", get_time(), 0, service=service, range_start=start * NANOSECONDS_PER_SECOND, local_shard=shard,
                    range_end=(start + AUDIT_WINDOW_SECONDS) * NANOSECONDS_PER_SECOND),
                    1000, lambda: random.choice(urls))
                read.is_audit = read.status == 200 or get_time() > deadline
                self.writer.write_record(read)
                if read.is_audit:
                    break
                time.sleep(0.5)
            if read.status != 200:
                return

    def _repeat_operation(self, operation: Callable[[random.Random], None], mean_interval: float,
                          generator: random.Random) -> None:
        while not self._stop_event.wait(generator.expovariate(1 / mean_interval)):
            operation(generator)

    def _sample_health(self, url: str) -> None:
        interval = max(MIN_HEALTH_INTERVAL_SECONDS, HEALTH_INTERVAL_SECONDS_PER_NODE * len(self._urls))
        while not self._stop_event.wait(interval):
            self.observer.record_health(url)

    def _write_batch(self, generator: random.Random) -> None:
        mode = generator.choices(["keyed", "unkeyed", "imprecise", "two_keys", "reused_key", "resend", "concurrent"],
                                 [45, 15, 5, 5, 5, 15, 10])[0]
        old_batch = None
        if self._sent_batches:
            old_batch = self._sent_batches[-generator.randint(1, min(len(self._sent_batches),
                                                                     generator.choice([20, 100_000])))]
        if mode == "resend" and old_batch and get_time() < old_batch.creation_time + MAX_RESEND_AGE_SECONDS:
            self._send_with_retries(old_batch, generator)
            return
        body_id = f"{self._run_id}-{next(self._body_numbers)}"
        has_precise_timestamps = mode == "unkeyed" or (mode != "imprecise" and generator.random() < 0.7)
        body, content = generate_body(body_id, generator.sample(self._services, generator.randint(1, 3)),
                                      has_precise_timestamps, mode == "unkeyed", generator)
        self.writer.write_record(body)
        key = None if mode in ("unkeyed", "imprecise") else body_id
        batch = _Batch(body_id, content, old_batch.key if mode == "reused_key" and old_batch else key, get_time())
        self._sent_batches.append(batch)
        if mode == "concurrent":
            with ThreadPoolExecutor(1) as executor:
                future = executor.submit(self._send_with_retries, batch, random.Random(generator.random()))
                self._send_with_retries(batch, generator)
                future.result()
            return
        self._send_with_retries(batch, generator)
        if mode == "two_keys":
            self._send_with_retries(_Batch(body_id, content, f"{body_id}-second", get_time()), generator)

    def _send_with_retries(self, batch: _Batch, generator: random.Random) -> None:
        # Some clients never retry, so that refused and unknown outcomes stay observable.
        deadline = get_time() + (RETRY_PERIOD_SECONDS if generator.random() < 0.7 else 0)
        while True:
            insert = self._send_insert(batch, generator)
            if insert.status == 200:
                self._acknowledged_positions = self._acknowledged_positions | insert.positions
                if insert.positions and generator.random() < 0.1:
                    self._probe_copies(*generator.choice(list(insert.positions.items())))
                return
            if get_time() > deadline or self._stop_event.wait(generator.uniform(0, 0.3)):
                return

    def _send_insert(self, batch: _Batch, generator: random.Random) -> Insert:
        headers = {"Content-Type": "application/x-ndjson"} | ({"Idempotency-Key": batch.key} if batch.key else {})
        content = batch.content
        if generator.random() < 0.2:
            content, headers["Content-Encoding"] = gzip.compress(content), "gzip"
        # A short timeout abandons a request that is in progress, and races it against its retry.
        timeout = generator.choices([DEFAULT_TIMEOUT_SECONDS, 1.5, generator.uniform(0.002, 0.3)], [5, 4, 1])[0]
        response = self._client.post(generator.choice(self._urls), "/api/v1/insert", content, headers, timeout)
        insert = Insert(**vars(describe_request(response)), body_id=batch.body_id, key=batch.key)
        if response.is_ok:
            answer = response.parse_json()
            insert.accepted_count, insert.deduplicated_count = answer["accepted"], answer["deduplicated"]
            insert.positions = answer["positions"]
        elif insert.status == 0:
            insert.outcome = "unknown" if response.was_sent else "refused"
        else:
            insert.outcome = parse_refusal(response).get("outcome", "")
        self.writer.write_record(insert)
        return insert

    def _probe_copies(self, shard: str, position: int) -> None:
        start_time = get_time()
        log_positions = {replica.url: replica.log_position for replica in self.observer.get_replicas(shard)
                         if replica.state == "active"}
        self.writer.write_record(CopyProbe(start_time, get_time(), shard, position, log_positions))

    def _read_window(self, generator: random.Random) -> None:
        mode = generator.choices(["fresh", "paged", "count", "local", "min_positions", "row_count"],
                                 [30, 15, 15, 15, 20, 5])[0]
        end_time = get_time() + 5 if generator.random() < 0.8 else generator.uniform(self._start_time, get_time())
        range_end = int(end_time * NANOSECONDS_PER_SECOND)
        read = Read(generator.choice(self._urls), get_time(), 0, service=generator.choice(self._services),
                    range_start=range_end - generator.randint(6, 14) * NANOSECONDS_PER_SECOND, range_end=range_end,
                    is_forward=generator.random() < 0.5)
        shard = generator.choice(self.observer.shards)
        if mode in ("local", "row_count") or (mode == "min_positions" and generator.random() < 0.7):
            read.url, read.local_shard = generator.choice(self.observer.get_replica_urls(shard)), shard
            read.allows_stale = generator.random() < 0.4
        if mode == "min_positions":
            read.allows_stale = True
            offset = generator.choices([0, 1, 1_000_000], [7, 2, 1])[0]
            read.min_positions = {shard: self._acknowledged_positions.get(shard, 0) + offset}
        for _ in range(MAX_GATEWAY_ATTEMPTS if read.local_shard is None else 1):
            result = self._send_read(replace(read, lines=[]), mode, generator)
            self.writer.write_record(result)
            if result.status != 0:
                return
            read.url = generator.choice([url for url in self._urls if url != result.url] or self._urls)
            read.start_time = get_time()

    def _send_read(self, read: Read, mode: str, generator: random.Random) -> Read:
        if mode == "count":
            return readers.read_counts(self._client, read)
        if mode == "row_count":
            return readers.read_row_count(self._client, read)
        if mode == "paged":
            page_size = generator.randint(3, 30)
            return readers.read_lines(self._client, read, page_size, lambda: generator.choice(self._urls))
        return readers.read_lines(self._client, read, 100_000, lambda: read.url)

    def _follow_tail(self, generator: random.Random) -> None:
        self.writer.write_record(readers.read_tail(self._client, generator.choice(self._services), self._urls,
                                                   generator.uniform(2, 8), generator))

    def _observe_replica(self, generator: random.Random) -> None:
        for replica in self.observer.get_replicas(generator.choice(self.observer.shards)):
            self.writer.write_record(replica)

    def _observe_log(self, generator: random.Random) -> None:
        shard = generator.choice(self.observer.shards)
        self.observer.record_log(generator.choice(self.observer.get_replica_urls(shard)), shard)
        if generator.random() < 0.1:
            self.observer.refresh_placement()
