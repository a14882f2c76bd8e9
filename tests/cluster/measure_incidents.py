"""Plants incidents in a shop's logs, and prints where `wintrail patterns --compare` ranks each cause.

The causes are model-labelled. Usage: python3 tests/cluster/measure_incidents.py SEED...
"""

import json
import random
import sys
import tempfile
import time
from dataclasses import dataclass
from pathlib import Path

from local_cluster import LocalCluster

BASE_PORT = 19600
RANGE_SECONDS, INCIDENT_SECONDS, COMPARED_SECONDS = 900, 600, 3600
SERVICES = ["edge", "checkout", "payments", "search", "storage"]
ZONES = ["eu-1a", "eu-1b", "eu-1c"]
ROUTES = ["/cart", "/search", "/product", "/login", "/checkout", "/account"]
TERMS = ["boots", "kettle", "red lamp", "usb c cable", "desk", "tent", "olive oil", "monitor arm"]


@dataclass(frozen=True)
class Incident:
    """The cause is found if a top pattern contains `pattern_text`, or a top field value equals `field_value`."""

    name: str
    pattern_text: str | None = None
    field_value: str | None = None


INCIDENTS = [Incident("canary", "PriceRules", "2.41.0"), Incident("slow-disk", "slow fsync", "worker-7"),
             Incident("stopped-job", "settlement batch"), Incident("retry-storm", "certificate has expired"),
             Incident("status-shift", None, "503"), Incident("noisy-customer", None, "c-8841"),
             Incident("flash-sale", "pool exhausted"), Incident("lost-zone", None, "eu-1b"),
             Incident("rollout", "flag service"), Incident("out-of-memory", "OutOfMemoryError")]
STEADY_NAMES = ["steady", "steady-drift", "steady-rollout"]


class Shop:
    def __init__(self, name, seed):
        self.name, self.random, self.lines = name, random.Random(f"{name}/{seed}"), []
        self.second, self.is_recent = 0, False

    def has_incident(self, *names):
        return self.is_recent and self.name in names

    def draw_count(self, rate):
        count, elapsed = 0, 0
        while (elapsed := elapsed + self.random.expovariate(rate)) < 1:
            count += 1
        return count

    def draw_id(self, bit_count=64):
        return f"{self.random.getrandbits(bit_count):0{bit_count // 4}x}"

    def draw_address(self):
        return f"10.{self.random.randrange(4)}.{self.random.randrange(256)}.{self.random.randrange(256)}"

    def draw_milliseconds(self, median):
        return round(self.random.lognormvariate(0, 0.7) * median, 1)

    def add_line(self, service, level, message, pod_index=None):
        pod_index = self.random.randrange(9) if pod_index is None else pod_index
        if self.has_incident("lost-zone") and pod_index % 3 == 1:
            pod_index += self.random.choice([-1, 1])
        revision = "7c9f5d" if self.has_incident("rollout", "steady-rollout") else "58b6c4"
        is_canary = self.has_incident("canary") and (service, pod_index) == ("checkout", 4)
        self.lines.append({"timestamp": self.second * 10**9 + self.random.randrange(10**9), "service": service,
                           "level": level, "message": message, "pod": f"{service}-{revision}-{pod_index}",
                           "host": f"worker-{pod_index}", "zone": ZONES[pod_index % 3],
                           "version": "2.41.0" if is_canary else "2.40.3", "trace_id": self.draw_id(128)})

    def add_request(self):
        choose, route = self.random.choice, self.random.choices(ROUTES, [5, 9, 12, 2, 2, 1])[0]
        status = self.random.choices([200, 304, 404, 503], [900, 70, 28, 2])[0]
        if self.has_incident("status-shift") and route == "/search" and self.random.random() < 0.3:
            status = 503
        customer = f"c-{8800 + int(self.random.paretovariate(0.6)) % 1000}"
        if self.has_incident("noisy-customer") and self.random.random() < 0.3:
            customer = "c-8841"
        self.add_line("edge", "info", f"method={choose(['GET', 'GET', 'POST'])} route={route} status={status} "
                                      f"customer={customer} duration_ms={self.draw_milliseconds(40)}")
        if route == "/search":
            self.add_line("search", "info", f'query "{choose(TERMS)}" matched {self.random.randrange(900)} documents')
        elif route == "/product":
            self.add_line("storage", "debug", f"cache {choose(['hit'] * 5 + ['miss'])} for key sku:{self.draw_id(32)}")
        elif route == "/login":
            self.add_line("edge", "info", f"Accepted session for user {self.draw_id(32)} from {self.draw_address()}")
        elif route in ("/cart", "/checkout"):
            self.add_line("checkout", "info", json.dumps({"msg": choose(["cart updated", "order placed"]), "order":
                                                          self.draw_id(), "items": self.random.randrange(1, 9)}))
            amount = self.draw_milliseconds(60)
            self.add_line("payments", "info", f"Authorized {amount} EUR with {choose(['visa', 'sepa'])}")

    def list_statements(self):
        """Returns the rate a second, the service, level, message and pod index of each statement that is no request."""
        duration, address = self.draw_milliseconds(900), self.draw_address()
        retry_factor = 150 if self.has_incident("retry-storm") else 1
        statements = [
            (0.02, "storage", "warn", f"slow fsync of segment {self.draw_id(32)}.wal took {duration} ms", None),
            (0.03 * retry_factor, "checkout", "warn", f"retrying call to {address}:8443 in {duration} ms", None),
            (0.01 * retry_factor, "checkout", "error", f"context deadline exceeded after {duration} ms", None),
            (0.01 * retry_factor, "edge", "error", f"upstream {address} closed the connection prematurely", None),
            (0.005 * retry_factor, "checkout", "warn", f"circuit breaker for {address} is half-open", None),
            (0.1, "payments", "error", f"card declined for order {self.draw_id()}: insufficient funds", None),
            (0.3, "search", "info", f"[gc] young collection paused {self.draw_milliseconds(9)} ms", None),
            (0.002, "storage", "error", f"checksum mismatch in block {self.draw_id(32)}, repaired from a peer", None),
            (0.001, "search", "warn", f"synonym file reloaded with {self.random.randrange(9)} invalid entries", None),
            (0.004, "checkout", "warn", f"flag service did not answer in {duration} ms, using defaults", None)]
        trace = "\n\tat shop.checkout.PriceRules.apply(PriceRules.java:88)\n\tat shop.checkout.Cart.total(Cart.java:31)"
        planted = {
            "canary": [(0.15, "checkout", "error", f"java.lang.NullPointerException: coupon is null{trace}", 4),
                       (1, "checkout", "debug", f"price cache warmed in {duration} ms", 4),
                       (0.5, "checkout", "info", f"exported {self.random.randrange(99)} spans", 4)],
            "slow-disk": [(0.4, *statements[0][1:4], 7)],
            "retry-storm": [(0.05, "payments", "error", f"TLS handshake with {address} failed: x509: certificate has "
                                                        "expired or is not yet valid", None)],
            "flash-sale": [(0.1, "payments", "error", f"connection pool exhausted, waited {duration} ms", None)],
            "rollout": [(0.5, *statements[9][1:])],
            "out-of-memory": [(0.012, "search", "error", "java.lang.OutOfMemoryError: Java heap space\n\tat "
                                                         "shop.search.Facets.collect(Facets.java:204)", 2),
                              (0.6, "search", "info", f"[gc] full collection paused {duration} ms", 2)]}
        return statements + (planted.get(self.name, []) if self.is_recent else [])

    def generate_lines(self, end_second, recent_seconds, total_seconds):
        for self.second in range(end_second - total_seconds, end_second):
            self.is_recent = self.second >= end_second - recent_seconds
            factor = 3 if self.has_incident("flash-sale") else 1.2 if self.has_incident("steady-drift") else 1
            for _ in range(self.draw_count(15 * factor)):
                self.add_request()
            for rate, *line in self.list_statements():
                for _ in range(self.draw_count(rate)):
                    self.add_line(*line)
            if self.second % 20 == 0 and not self.has_incident("stopped-job"):
                self.add_line("payments", "info", f"settlement batch {self.second // 20} committed", 0)
        return self.lines


def compare_periods(cluster, name, seed):
    end = int(time.time()) // 60 * 60 - 60
    shop, tenant = Shop(name, seed), f"{name}-{seed}"
    shop.generate_lines(end - COMPARED_SECONDS, 0, RANGE_SECONDS)
    lines = shop.generate_lines(end, INCIDENT_SECONDS, RANGE_SECONDS)
    cluster.run_command("insert", "--tenant", tenant, stdin="\n".join(map(json.dumps, lines)).encode())
    return json.loads(cluster.run_command("patterns", "{}", "--compare", f"{COMPARED_SECONDS}s", "--json", "--start",
                                          end - RANGE_SECONDS, "--end", end, "--tenant", tenant).stdout)


def find_rank(incident, answer):
    """Returns the better of the ranks among the changes and among the field values, from 1, or None."""
    ranks = [rank for rank, change in enumerate(answer["changes"], 1)
             if incident.pattern_text and incident.pattern_text in (change.get("pattern") or "")]
    ranks += [rank for rank, field in enumerate(answer["fields"], 1) if field["value"] == incident.field_value]
    return min(ranks, default=None)


def main(seeds):
    with (tempfile.TemporaryDirectory() as directory,
          LocalCluster(Path(directory) / "cluster", BASE_PORT, node_flags=["--part-interval", "20ms"]) as cluster):
        for incident in INCIDENTS:
            ranks = [find_rank(incident, compare_periods(cluster, incident.name, seed)) for seed in seeds]
            print(f"{incident.name}: ranks {ranks}", flush=True)
        for name in STEADY_NAMES:
            answers = [compare_periods(cluster, name, seed) for seed in seeds]
            print(f"{name}: reports {[len(answer['changes']) + len(answer['fields']) for answer in answers]}")


if __name__ == "__main__":
    main(sys.argv[1:] or ["1"])
