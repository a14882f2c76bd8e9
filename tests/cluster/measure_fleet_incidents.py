"""Plants 30 incidents in a ride service's logs, and prints where `wintrail patterns --compare` ranks each cause.

A model wrote the incidents and labelled their causes without knowledge of the ranking, and before any run.
Usage: python3 tests/cluster/measure_fleet_incidents.py SEED
"""

import json
import random
import re
import sys
import tempfile
import time
from dataclasses import dataclass, field
from pathlib import Path

from local_cluster import LocalCluster

PERIOD_SECONDS = 900
STEADY_RUN_COUNT = 6
# By name: the service, the level, the lines in a period, and the message.
STATEMENTS = {
    "access": ("edge", "info", 9000, '{ip} - - "GET /v2/{route}/{number} HTTP/2" 200 {bytes} {ms}ms'),
    "access_502": ("edge", "error", 25, '{ip} - - "GET /v2/{route}/{number} HTTP/2" 502 0 {ms}ms'),
    "client_closed": ("edge", "warn", 160, "client {ip} closed the connection before the response"),
    "rate_limited": ("edge", "warn", 40, "rate limit reached for key {id}"),
    "matched": ("dispatch", "info", 4000, "ride {id} matched to driver {number} in {city} after {ms} ms"),
    "unmatched": ("dispatch", "warn", 90, "no driver for ride {id} in {city}, widening the radius"),
    "rpc_deadline": ("dispatch", "error", 12, "rpc error: code = DeadlineExceeded desc = call {id} took too long"),
    "quote": ("pricing", "info", 3500, '{{"msg":"quote computed","ride":"{id}","fare":{bytes},"city":"{city}"}}'),
    "cache_miss": ("pricing", "debug", 300, '{{"msg":"tariff cache miss","key":"{id}"}}'),
    "surge": ("pricing", "info", 30, '{{"msg":"surge table refreshed","rows":{number}}}'),
    "route": ("maps", "info", 3000, 'msg="route planned" id={id} provider={provider} duration={ms}ms'),
    "maps_retry": ("maps", "warn", 45, 'msg="retrying the lookup" id={id} attempt={digit}'),
    "charged": ("billing", "info", 1500, "charged {bytes} cents for ride {id}"),
    "declined": ("billing", "error", 70, "card declined for ride {id}: insufficient funds"),
    "settled": ("billing", "info", 15, "settlement batch {number} committed"),
    "login": ("identity", "info", 1300, "session opened for user {number} from {ip}"),
    "bad_password": ("identity", "warn", 110, "invalid password for user {number} from {ip}"),
    "pushed": ("notifier", "info", 2000, "push {id} delivered in {ms} ms"),
    "consumed": ("trips", "info", 2400, "[Consumer clientId=trips-{digit}] committed offset {number}"),
    "gc": ("trips", "info", 200, "GC({number}) Pause Young (Normal) {ms}M->{digit}M {digit}.{ms}ms"),
    "slow_query": ("postgres", "warn", 35, "duration: {ms} ms statement: SELECT * FROM rides WHERE id = {number}"),
    "checkpoint": ("postgres", "info", 6, "checkpoint complete: wrote {bytes} buffers"),
    "position": ("telemetry", "debug", 6000, "driver {number} reported position {ms}.{bytes} {digit}.{bytes}"),
    "probe": ("kubelet", "warn", 8, "Readiness probe failed for pod web-{id}: context deadline exceeded")}
RARE_WORDS = ["reloaded", "rotated", "evicted", "compacted", "resumed", "skipped", "renewed", "archived", "index",
              "lease", "shard", "quota", "ledger"]


@dataclass
class Incident:
    cause: str  # A regular expression that the cause's entry matches in the command's output.
    new: list = field(default_factory=list)  # Statements that start with the incident.
    factors: dict = field(default_factory=dict)  # Of the rates of STATEMENTS.
    labels: dict = field(default_factory=dict)  # Of the lines that the incident adds.
    silenced: tuple = ()  # A label and the value whose lines stop.


OUTAGE = {"access_502": 15, "rpc_deadline": 20, "client_closed": 3}
INCIDENTS = {
    "expired certificate": Incident("x509", [
        ("billing", "error", 700, "acquirer call {id} failed: x509: certificate has expired")], {"charged": 0.1}),
    "full disk": Incident("No space left", [
        ("postgres", "error", 60, 'could not extend file "base/{number}": No space left on device'),
        ("trips", "error", 900, "cannot store trip {id}"), ("billing", "error", 300, "ledger write {id} aborted")],
        OUTAGE),
    "out of memory": Incident("Out of memory", [
        ("kubelet", "error", 4, "Out of memory: Killed process {number} (pricing)"),
        ("dispatch", "error", 500, "dial tcp {ip}:8443: connect: connection refused")], {"probe": 8, **OUTAGE}),
    "name resolution": Incident("no such host", [
        ("maps", "warn", 800, 'msg="lookup failed" err="tiles.internal: no such host" id={id}')],
        {"maps_retry": 30, "route": 0.5}),
    "deadlock": Incident("deadlock", [("postgres", "error", 45, "deadlock detected: process {number} waits for lock")],
                         {"slow_query": 12, **OUTAGE}),
    "feature flag": Incident("flag", [
        ("dispatch", "info", 6, "flag batch_matching changed from off to on by user {number}")],
        {"unmatched": 10, "matched": 0.7}),
    "dropped column": Incident("does not exist", [
        ("postgres", "error", 650, 'column "tip_cents" does not exist at character {ms}'),
        ("billing", "error", 650, "receipt for ride {id} was not created")], {"access_502": 10}),
    "null pointer": Incident("NullPointer", [
        ("trips", "error", 130, "java.lang.NullPointerException: stop is null\n\tat Trip.finish(Trip.java:{digit}1)\n"
                                "\tat Worker.run(Worker.java:88)")], labels={"version": "5.2.0"}),
    "rebalance loop": Incident("[Rr]ebalanc", [
        ("trips", "info", 350, "[Consumer clientId=trips-{digit}] group is rebalancing, generation {number}")],
        {"consumed": 0.2, "pushed": 0.3}),
    "full collections": Incident("Pause Full", [
        ("trips", "info", 70, "GC({number}) Pause Full (Allocation Failure) {bytes}M->{bytes}M {bytes}ms")],
        {"probe": 10, "consumed": 0.6, **OUTAGE}),
    "vendor quota": Incident("OVER_QUERY_LIMIT", [
        ("maps", "warn", 1100, 'msg="provider refused" status=OVER_QUERY_LIMIT id={id}')],
        {"maps_retry": 25, "unmatched": 5}),
    "descriptor limit": Incident("Too many open files", [
        ("edge", "error", 400, "accept4() failed (24: Too many open files)")], labels={"host": "host-4"}),
    "clock skew": Incident("before issued", [("identity", "warn", 220, "token {id} used before issued")],
                           labels={"host": "host-2"}),
    "revoked key": Incident("InvalidProviderToken", [
        ("notifier", "error", 1000, "push {id} rejected: 403 InvalidProviderToken")], {"pushed": 0.05}),
    "read-only replica": Incident("read-only", [
        ("postgres", "error", 1200, "cannot execute INSERT in a read-only transaction"),
        ("postgres", "info", 1, "received promote request")], {"charged": 0.1, "consumed": 0.1, **OUTAGE}),
    "schema of a message": Incident("unknown variant", [
        ("pricing", "error", 90, '{{"msg":"cannot decode","error":"unknown variant `pool`","ride":"{id}"}}')]),
    "debug logging beside a fault": Incident("pool exhausted", [
        ("billing", "warn", 80, "connection pool exhausted after {ms} ms"),
        *[("telemetry", "debug", 2500, f"{word} step of frame {{id}} done") for word in RARE_WORDS[:5]]]),
    "deployment beside a fault": Incident("permission denied", [
        ("notifier", "error", 150, "open /etc/templates/{city}.html: permission denied"),
        *[("identity", "info", 6, f"startup: {word} module is ready") for word in RARE_WORDS]]),
    "credential stuffing": Incident("invalid password", factors={"bad_password": 40, "rate_limited": 12}),
    "cold cache": Incident("cache miss", factors={"cache_miss": 11, "slow_query": 15, "rpc_deadline": 8}),
    "slow queries": Incident("statement: SELECT", factors={"slow_query": 30, **OUTAGE}),
    "declined cards": Incident("card declined", factors={"declined": 4, "charged": 0.85}),
    "fault in a traffic peak": Incident("retrying the lookup",
                                        factors={**dict.fromkeys(STATEMENTS, 2.5), "maps_retry": 25}),
    "stopped settlement": Incident("settlement", factors={"settled": 0}),
    "stopped consumer": Incident("committed offset", factors={"consumed": 0, "pushed": 0.2}),
    "stale surge table": Incident("surge table", factors={"surge": 0, "unmatched": 3}),
    "bad host": Incident("host-3", factors={"access_502": 10, "rpc_deadline": 10}, labels={"host": "host-3"}),
    "bad zone": Incident("zone-b", factors={"maps_retry": 8, **OUTAGE}, labels={"zone": "zone-b"}),
    "bad canary": Incident(r"5\.2\.0", factors={"unmatched": 5}, labels={"version": "5.2.0"}),
    "silent host": Incident("host-5", factors={"client_closed": 2}, silenced=("host", "host-5"))}


def make_line(generator, statement, timestamp):
    service, level, _, template = statement
    host_index = generator.randrange(6)
    message = template.format(
        id=generator.randbytes(8).hex(), number=generator.randrange(10**6), bytes=generator.randrange(200, 9000),
        ms=int(generator.lognormvariate(4, 0.8)), digit=generator.randrange(1, 10),
        ip=f"10.{generator.randrange(256)}.{generator.randrange(256)}.{generator.randrange(256)}",
        route=generator.choice(["rides", "rides", "drivers", "quotes"]), provider=generator.choice(["osrm", "here"]),
        city=generator.choice(["oslo", "oslo", "lima", "pune", "accra"]))
    return {"timestamp": timestamp, "service": service, "level": level, "message": message, "version": "5.1.3",
            "host": f"host-{host_index}", "zone": f"zone-{'abc'[host_index % 3]}"}


def make_period(generator, incident, start_time):
    """Each rate drifts by about a tenth, and a few statements occur only once. An incident starts in the middle."""
    onset_time, end_time = start_time + PERIOD_SECONDS * generator.uniform(0.2, 0.6), start_time + PERIOD_SECONDS
    lines = []

    def add_lines(statement, factor, first_time, last_time, labels):
        rate = statement[2] * factor / PERIOD_SECONDS
        while rate > 0 and (first_time := first_time + generator.expovariate(rate)) < last_time:
            lines.append(make_line(generator, statement, first_time) | labels)

    for name, statement in STATEMENTS.items():
        drift, factor = generator.lognormvariate(0, 0.1), incident.factors.get(name, 1)
        add_lines(statement, drift, start_time, onset_time, {})
        add_lines(statement, drift * min(factor, 1), onset_time, end_time, {})
        add_lines(statement, drift * (factor - 1), onset_time, end_time, incident.labels)
    for statement in incident.new:
        lines.append(make_line(generator, statement, onset_time) | incident.labels)
        add_lines(statement, 1, onset_time, end_time, incident.labels)
    for service, *_ in generator.sample(list(STATEMENTS.values()), 8):
        statement = (service, generator.choice(["info", "info", "warn"]), 1, " ".join(generator.sample(RARE_WORDS, 3)))
        lines.append(make_line(generator, statement, generator.uniform(start_time, end_time)))
    return [line for line in lines if line["timestamp"] < onset_time or incident.silenced not in line.items()]


def list_changes(cluster, generator, tenant, incident):
    """Returns the text of each numbered entry."""
    end_time = int(time.time()) // 60 * 60
    lines = [*make_period(generator, Incident(""), end_time - PERIOD_SECONDS - 3600),
             *make_period(generator, incident, end_time - PERIOD_SECONDS)]
    cluster.run_text_command("insert", "--tenant", tenant, stdin="\n".join(map(json.dumps, lines)))
    output = cluster.run_text_command("patterns", "--tenant", tenant, "--compare", "1h", "--start",
                                      end_time - PERIOD_SECONDS, "--end", end_time).stdout
    print(f"== {tenant}\n{output}", file=sys.stderr)
    return re.split(r"^ *\d+\. ", output, flags=re.MULTILINE)[1:]


def main(seed):
    generator, ranks = random.Random(seed), []
    with tempfile.TemporaryDirectory() as directory, LocalCluster(Path(directory, "data"), 19640) as cluster:
        for name, incident in INCIDENTS.items():
            changes = list_changes(cluster, generator, name.replace(" ", "-"), incident)
            ranks.append(next((rank for rank, text in enumerate(changes, 1) if re.search(incident.cause, text)), None))
            print(f"{name}: rank {ranks[-1]} of {len(changes)}")
        print(f"{sum(rank in (1, 2, 3) for rank in ranks)} of {len(ranks)} in the top three, {ranks.count(1)} first")
        print("changes in steady traffic:", [len(list_changes(cluster, generator, f"steady-{index}", Incident("")))
                                             for index in range(STEADY_RUN_COUNT)])


if __name__ == "__main__":
    main(int(sys.argv[1]))
