"""A query has one answer, whatever the plan, the caches and the state of the parts.

Random queries are compared with Python's answer, or with the same query behind stages that disable the indexes, columns
and rollups. Each is repeated over changing ranges, and again after inserts, merges, tiering and deletions.
DIFFERENTIAL_SEEDS=2,3,4 runs other seeds.
"""

import itertools
import json
import math
import os
import random
import re
import urllib.parse
from collections import Counter, defaultdict
from dataclasses import dataclass

import pytest
from local_cluster import LocalCluster, wait_until
from random_lines import DURATION_NS, FUTURE_NS, PAST_NS, SECOND_NS, encode_requests, generate_batches
from random_queries import QueryGenerator, quote_text

BASE_PORT = 27800
SEEDS = list(map(int, os.environ.get("DIFFERENTIAL_SEEDS", "1").split(",")))
NODES = ["node-0", "node-1", "node-2"]
NODE_FLAGS = ["--merge-fan-in", "3", "--part-interval", "10ms", "--shutdown-delay", "0s", "--threads", "2"]
BATCH_COUNT = 12
# The tenant "conflicts" has keys that collide with the built-in labels, so Python cannot tell its lines' services.
BATCH_LINE_COUNTS = {"default": 2500, "conflicts": 600}
# Each phase runs these many cases of its own, and as many that all phases share.
CASE_COUNT = 40
NO_SHORTCUTS = " | decolorize | regexp `^(?P<never>\\b\\B)`"
# A stage that names the message adds a label to an event, and a matcher of the service also selects its aliases.
MATCHER_REGEX = re.compile(r'(?!message|msg|log|timestamp|service|__e)\w+[=!][~=]?"', re.ASCII)


@dataclass
class Case:
    rng: random.Random
    tenant: str
    is_loki: bool
    matchers: list
    # Is in the selector of the query, but a stage of the reference query.
    label_filter: str | None
    pipeline: str
    # None unless Python can evaluate the pipeline.
    matching_lines: list | None

    def get_query(self):
        return "{%s}%s" % (",".join(filter(None, [*self.matchers, self.label_filter])), self.pipeline)

    def get_reference_query(self, aggregation="QUERY"):
        # After a parser, `message` and `timestamp` name other labels.
        uses_built_in_label = re.search(r"\b(message|timestamp)(_raw)?\b", self.pipeline + aggregation)
        stages = " | decolorize" if uses_built_in_label else NO_SHORTCUTS
        stages += f" | {self.label_filter}" if self.label_filter else ""
        return aggregation.replace("QUERY", "{%s}%s%s" % (",".join(self.matchers), stages, self.pipeline))


def are_values_equal(actual, expected):
    if not isinstance(actual, float) or expected is None:
        return actual == expected
    return math.isclose(actual, expected, rel_tol=1e-7, abs_tol=1e-6) or (math.isnan(actual) and math.isnan(expected))


def parse_answer(body):
    """Returns a dictionary of the samples or lines."""
    if "lines" in body:
        return dict(enumerate(body["lines"]))
    answer = Counter()
    for series in body["series"] if "series" in body else body["data"]["result"]:
        labels = json.dumps(series.get("labels", series.get("metric", series.get("stream"))), sort_keys=True)
        for time, value, *_ in series["values"]:
            if "stream" in series:
                answer[labels, time, value] += 1
            else:
                assert (labels, round(time, 3)) not in answer
                answer[labels, round(time, 3)] = math.nan if value is None else float(value)
    return dict(answer)


def compute_samples(lines, get_value, start_ns, end_ns, step_s, range_s):
    samples, step_ns = Counter(), step_s * SECOND_NS
    for line in lines:
        first_ns = start_ns + max(0, -((start_ns - line.timestamp_ns) // step_ns)) * step_ns
        for time_ns in range(first_ns, min(end_ns + 1, line.timestamp_ns + range_s * SECOND_NS), step_ns):
            samples["{}", round(time_ns / SECOND_NS, 3)] += get_value(line)
    return dict(samples)


class DifferentialRun:
    def __init__(self, cluster, seed):
        self.cluster, self.seed = cluster, seed
        self.batches = {tenant: generate_batches(f"{seed} {tenant}", BATCH_COUNT, line_count, tenant == "conflicts")
                        for tenant, line_count in BATCH_LINE_COUNTS.items()}
        self.lines = {tenant: defaultdict(list) for tenant in self.batches}
        # Queries are made of the first batches' lines, so a case's seed gives the same query in every phase.
        self.sample_lines = None
        self.request_ids = itertools.count()
        self.context = ""
        self.nonempty_counts = Counter()
        self.mismatches = []

    def send_post(self, path, tenant, body, content_type):
        headers = {"X-Scope-OrgID": tenant, "Content-Type": content_type,
                   "Idempotency-Key": f"request-{next(self.request_ids)}"}
        responses = []
        wait_until(lambda: responses.append(self.cluster.send_request("POST", path, body, headers))
                   or responses[-1].status != 503, f"{path} is available")
        return responses[-1]

    def send_query(self, path, tenant, **parameters):
        return self.send_post(path, tenant, urllib.parse.urlencode(parameters).encode(),
                              "application/x-www-form-urlencoded")

    def insert_batches(self, batch_count):
        for tenant in list(self.batches) * batch_count:
            lines = next(self.batches[tenant])
            for path, body in encode_requests(lines).items():
                self.send_post(path, tenant, body, "application/json").require_success()
            for line in lines:
                self.lines[tenant][line.service].append(line)
        self.sample_lines = self.sample_lines or {tenant: [list(lines) for lines in services.values()]
                                                  for tenant, services in self.lines.items()}

    def delete_lines(self, service_count):
        """Deletes a few lines of each of the largest services whose lines have messages."""
        rng, services = random.Random(f"{self.seed} {service_count}"), self.lines["default"]
        names = [name for name, lines in services.items() if all(line.message for line in lines)]
        for name in sorted(names, key=lambda name: -len(services[name]))[:service_count]:
            lines = services[name]
            texts = [QueryGenerator(rng, lines).pick_text() for _ in range(20)]
            text = min(texts, key=lambda text: abs(sum(text in line.message for line in lines) / len(lines) - 0.05))
            services[name] = [line for line in lines if text not in line.message]
            query = f'{{service="{name}"}} |= {quote_text(text)}'
            preview = self.send_query("/api/v1/admin/delete", "default", query=query, dry_run="true").parse_json()
            result = self.send_query("/api/v1/admin/delete", "default", query=query, scope=preview["scope"])
            assert result.parse_json()["lines"] == len(lines) - len(services[name]), query

    def fetch_answer(self, case, **parameters):
        """Returns None for a query that is refused as invalid."""
        path = "/loki/api/v1/query_range" if case.is_loki else "/api/v1/query"
        response = self.send_query(path, case.tenant, **parameters)
        return None if response.status == 400 else parse_answer(response.require_success().parse_json())

    def compare_answers(self, kind, actual, expected, **parameters):
        self.nonempty_counts[kind] += bool(expected)
        if actual is None or expected is None:
            differences = [] if actual == expected else [("refusal", actual is None, expected is None)]
        else:
            differences = [(key, actual.get(key), expected.get(key)) for key in actual | expected
                           if not are_values_equal(actual.get(key), expected.get(key))]
        if differences:
            self.mismatches.append(f"{self.context}, {kind}, {parameters}: {str(differences[:3])[:1000]}")

    def compare_lines(self, case, start_ns, end_ns):
        parameters = {"start": start_ns, "end": end_ns, "limit": case.rng.choice([1, 10, 100, 500]),
                      "direction": case.rng.choice(["forward", "backward", "backward"])}
        for shift_s in [0, case.rng.choice([-70, 5, 60])]:
            parameters["end"] = end_ns + shift_s * SECOND_NS
            actual = self.fetch_answer(case, query=case.get_query(), **parameters)
            expected = self.fetch_answer(case, query=self.make_uncached(case.get_reference_query()), **parameters)
            self.compare_answers("lines", actual, expected, query=case.get_query(), **parameters)
        if case.is_loki or not actual:
            return
        lines, page = [], parameters | {"query": case.get_query(), "limit": len(actual) // 4 + 1}
        while len(lines) < len(actual) and page.get("cursor", "first"):
            body = self.send_query("/api/v1/query", case.tenant, **page).require_success().parse_json()
            lines += body["lines"]
            page["cursor"] = body.get("next_cursor")
        self.compare_answers("pages", dict(enumerate(lines[:len(actual)])), actual, **page)

    def make_uncached(self, query):
        return f"{query} # {next(self.request_ids)}"

    def compare_samples(self, case, generator, start_ns, end_ns):
        rng = case.rng
        step_s = rng.choice([60, 60, 60, 120, 300, 15, 7, 90])
        range_s = rng.choice([step_s, step_s, step_s, 60, 300, 3600, 100])
        function, get_value = rng.choice([("count", lambda line: 1)] * 3
                                         + [("bytes", lambda line: len(line.message.encode()))])
        uses_oracle = case.matching_lines is not None and not case.is_loki
        aggregation = generator.make_aggregation(range_s)
        if uses_oracle:
            aggregation = f"sum({function}_over_time(QUERY [{range_s}s]))"
        shift_ns = rng.choice([0, 0, 0, 13 * SECOND_NS, 47_123_000_000])
        for _ in range(3):
            # The range slides, and sometimes shrinks.
            shift_ns += rng.choice([step_s, step_s, -step_s, 5, 60, 1]) * SECOND_NS
            first_ns, last_ns = start_ns + shift_ns, end_ns + shift_ns - rng.choice([0, 0, 0, 45]) * SECOND_NS
            parameters = {"start": first_ns, "end": last_ns, "step": f"{step_s}s"}
            query = aggregation.replace("QUERY", case.get_query())
            actual = self.fetch_answer(case, query=query, **parameters)
            if uses_oracle:
                expected = compute_samples(case.matching_lines, get_value, first_ns, last_ns, step_s, range_s)
            else:
                reference = case.get_reference_query(aggregation.replace("QUERY", f"QUERY {self.make_uncached('')}\n"))
                expected = self.fetch_answer(case, query=reference, **parameters)
            self.compare_answers("oracle" if uses_oracle else "samples", actual, expected, query=query, **parameters)

    def compare_patterns(self, case, start_ns, end_ns):
        def compare_count(count, query):
            answer = self.fetch_answer(case, query=f"sum(count_over_time({query} [{end_ns - start_ns}ns]))",
                                       time=end_ns - 1)
            if answer is not None:  # Only a metric query fails on a line with __error__.
                self.compare_answers("patterns", {"count": count} if count else {},
                                     {"count": value for value in answer.values()}, query=query, start=start_ns)

        response = self.send_query("/api/v1/patterns", case.tenant, query=case.get_query(), start=start_ns, end=end_ns)
        if response.status == 400:
            return
        body = response.require_success().parse_json()
        compare_count(body["count"], case.get_reference_query())
        for pattern in body["patterns"][:2]:
            compare_count(pattern["count"], f"{case.get_query()} {pattern['filter']}")

    def run_case(self, case_seed):
        rng = random.Random(case_seed)
        tenant, mode = rng.choice(["default"] * 3 + ["conflicts"]), rng.random()
        services = self.sample_lines[tenant]
        generator = QueryGenerator(rng, rng.choices(services, [len(lines) ** 0.5 for lines in services])[0])
        pipeline, predicates = generator.make_pipeline()
        is_loki = mode > 0.08 and rng.random() < (0.2 if predicates else 0.5)
        service = generator.lines[0].service
        matchers = [] if rng.random() < 0.1 else [f'{"service_name" if is_loki else "service"}="{service}"']
        label_filter = generator.make_label_filter()
        if predicates or rng.random() < 0.5 or not MATCHER_REGEX.match(label_filter):
            label_filter = None
        lines = self.lines[tenant][service]
        has_oracle = predicates and matchers and tenant == "default" and all(line.message for line in lines)
        case = Case(rng, tenant, is_loki, matchers, label_filter, pipeline,
                    [line for line in lines if all(is_match(line.message) for is_match in predicates)]
                    if has_oracle else None)
        origin_ns = rng.choice([PAST_NS] * 4 + [FUTURE_NS])
        start_ns = origin_ns + rng.choice([0, 0, 0, -3660, 60, 120, rng.randrange(300)]) * SECOND_NS
        end_ns = origin_ns + DURATION_NS + rng.choice([0, 60, 720, -60, -77]) * SECOND_NS
        self.context = f"case '{case_seed}', tenant {tenant}, is_loki={is_loki}"
        if mode <= 0.08:
            self.compare_patterns(case, start_ns, end_ns)
        elif mode < 0.3:
            self.compare_lines(case, start_ns, end_ns)
        else:
            self.compare_samples(case, generator, start_ns, end_ns)

    def check_phase(self, phase):
        for index in range(CASE_COUNT):
            self.run_case(f"{self.seed} shared {index}")
            self.run_case(f"{self.seed} {phase} {index}")
        assert not self.mismatches, f"in the phase '{phase}':\n" + "\n".join(self.mismatches[:10])


def list_parts(cluster):
    return cluster.send_request("GET", "/api/v1/shards/0").require_success().parse_json()["parts"]


def run_phases(cluster, seed, object_directory):
    run = DifferentialRun(cluster, seed)
    cluster.run_command("admin", "merges", "pause")
    run.insert_batches(4)
    run.check_phase("unmerged")

    cluster.run_command("admin", "merges", "resume")
    run.insert_batches(5)
    wait_until(lambda: any(part["level"] > 0 for part in list_parts(cluster)), "parts are merged")
    run.check_phase("merged")

    object_directory.mkdir()
    cluster.run_command("admin", "set-tiering", f"file://{object_directory}", "--after", "1s", "--yes")
    wait_until(lambda: all(0 < cluster.read_metric("wintrail_replica_remote_parts", name)
                           == cluster.read_metric("wintrail_replica_parts", name) for name in NODES),
               "every part is tiered")
    run.check_phase("tiered")

    cluster.run_command("admin", "merges", "pause")
    run.insert_batches(3)
    run.delete_lines(3)
    run.check_phase("masked")

    cluster.run_command("admin", "merges", "resume")
    run.delete_lines(1)
    wait_until(lambda: not any(part.get("masked_rows") for part in list_parts(cluster)), "masked parts are rewritten")
    run.check_phase("rewritten")
    return run.nonempty_counts


@pytest.mark.parametrize("seed", SEEDS)
def test_random_queries_have_one_answer(tmp_path, seed):
    with LocalCluster(tmp_path / "cluster", BASE_PORT, ["--shards", "1"], NODE_FLAGS) as cluster:
        nonempty_counts = run_phases(cluster, seed, tmp_path / "objects")
    assert min(nonempty_counts[kind] for kind in ["lines", "pages", "samples", "oracle", "patterns"]) >= 5


def test_counts_of_a_query_that_reads_the_clock_are_not_cached(tmp_path):
    query = '{service="clock"} | label_format read_time="{{ now | unixEpochNanos }}"'
    with LocalCluster(tmp_path / "cluster", BASE_PORT, ["--shards", "1"], NODE_FLAGS) as cluster:
        line = json.dumps({"timestamp": PAST_NS + 100 * SECOND_NS, "service": "clock", "message": "text"})
        cluster.run_command("insert", stdin=line.encode())
        read_times = []
        # A range that ends within a second has another cache. More requests than replicas repeat at one of them.
        for end_ns in [PAST_NS + DURATION_NS + offset_ns for offset_ns in [0] * 4 + [1234, 2345, 3456] * 3]:
            response = cluster.send_request("GET", "/api/v1/fields/read_time/values", query=query,
                                            start=end_ns - DURATION_NS, end=end_ns)
            [entry] = response.require_success().parse_json()["values"]
            read_times.append(entry["value"])
    assert len(set(read_times)) == len(read_times), read_times
