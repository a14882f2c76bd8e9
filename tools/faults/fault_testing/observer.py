"""Records the shard and log endpoints of a cluster's nodes."""

import threading
import time
from concurrent.futures import ThreadPoolExecutor
from typing import Any

from harness import HttpClient

from .history import CLOCK_OFFSET, Convergence, HealthSample, HistoryWriter, LogEntries, Part, Replica, get_time

REPLICA_COUNT = 3
OBSERVATION_TIMEOUT_SECONDS = 3.0


def are_converged(replicas: list[Replica]) -> bool:
    return len(replicas) >= REPLICA_COUNT and all(
        replica.state == "active" and replica.parts == replicas[0].parts for replica in replicas)


class Observer:
    def __init__(self, urls: list[str], client: HttpClient, writer: HistoryWriter) -> None:
        self._urls = urls
        self._client = client
        self._writer = writer
        self._executor = ThreadPoolExecutor(16)
        self._recorded_entries: dict[tuple[str, int], dict[str, Any]] = {}
        self._lock = threading.Lock()
        self._replica_urls: dict[str, list[str]] = {}
        if not self.refresh_placement():
            raise ConnectionError(f"no node of {urls} answers /api/v1/status")

    @property
    def shards(self) -> list[str]:
        return list(self._replica_urls)

    def close(self) -> None:
        self._executor.shutdown()

    def refresh_placement(self) -> bool:
        for url in self._urls:
            response = self._client.get(url, "/api/v1/status")
            if response.is_ok and response.parse_json()["shards"]:
                node_urls = {node["name"]: node["url"] for node in response.parse_json()["nodes"]}
                # The recorder contacts only the URLs that it was given. A proxy hides which node is behind one.
                are_direct = set(self._urls) <= set(node_urls.values())
                self._replica_urls = {
                    str(shard["shard"]): [url for url in self._urls if not are_direct or url in (
                        node_urls[name] for name in shard["placement"])] or self._urls
                    for shard in response.parse_json()["shards"]}
                return True
        return False

    def get_replica_urls(self, shard: str) -> list[str]:
        """Any node may hold a shard that was added after the last refresh."""
        return self._replica_urls.get(shard, self._urls)

    def get_replica(self, url: str, shard: str) -> Replica | None:
        response = self._client.get(url, f"/api/v1/shards/{shard}", timeout=OBSERVATION_TIMEOUT_SECONDS)
        if not response.is_ok:
            return None
        body = response.parse_json()
        parts = [Part(part["first_block"], part["last_block"], part["level"], part["rows"], part["checksum"])
                 for part in body["parts"]]
        return Replica(url, CLOCK_OFFSET + response.end_time, shard, body["state"], body["position"],
                       body["log_position"], body["first_block"], body["last_block"], parts)

    def get_replicas(self, shard: str) -> list[Replica]:
        replicas = self._executor.map(lambda url: self.get_replica(url, shard), self.get_replica_urls(shard))
        return [replica for replica in replicas if replica is not None]

    def record_log(self, url: str, shard: str) -> None:
        response = self._client.get(url, f"/api/v1/shards/{shard}/log", timeout=OBSERVATION_TIMEOUT_SECONDS)
        if not response.is_ok:
            return
        with self._lock:
            entries = [entry for entry in response.parse_json()["entries"]
                       if self._recorded_entries.get((shard, entry["position"])) != entry]
            self._recorded_entries.update({(shard, entry["position"]): entry for entry in entries})
            if entries:
                self._writer.write_record(LogEntries(url, CLOCK_OFFSET + response.end_time, shard, entries))

    def record_health(self, url: str) -> None:
        response = self._client.get(url, "/api/v1/status", timeout=OBSERVATION_TIMEOUT_SECONDS)
        if not response.is_ok:
            return
        nodes, shards = response.parse_json()["nodes"], response.parse_json()["shards"]
        # Any node may be behind a proxy.
        gateways = [node for node in nodes if node["url"] == url] or nodes
        self._writer.write_record(HealthSample(
            url, CLOCK_OFFSET + response.end_time, response.parse_json()["health"],
            all(node.get("store_quorum") for node in gateways),
            [str(shard["shard"]) for shard in shards if not shard["accepts_inserts"]],
            [str(shard["shard"]) for shard in shards if not shard["serves_queries"]],
            response.parse_json().get("recent_insert_failure_count", 0)))

    def record_convergence(self, timeout: float) -> Convergence:
        """Call it when the faults stop. Inserts may continue, because each shard is compared on its own."""
        start_time = get_time()
        snapshots: dict[str, list[Replica]] = {shard: [] for shard in self.shards}
        while True:
            snapshots.update({shard: self.get_replicas(shard) for shard, replicas in snapshots.items()
                              if not are_converged(replicas)})
            if all(map(are_converged, snapshots.values())) or get_time() > start_time + timeout:
                break
            time.sleep(0.1)
            self.refresh_placement()
        convergence = Convergence(start_time, get_time(), len(self.shards), sum(snapshots.values(), []))
        self._writer.write_record(convergence)
        return convergence
