"""The datasets of measure_field_queries.py, each with its queries in LogQL and in ClickHouse's SQL."""

from dataclasses import dataclass
from pathlib import Path

from cluster import Json
from field_inputs import (END_SECONDS, START_SECONDS, SegmentGenerator, generate_access_segment, make_bench_generator,
                          make_corpus_generator)

STEP_SECONDS = 15
REFRESH_WINDOW_SECONDS = 2700
# A host of the service of rank 171.
HOST = "svc-00171-charge-5c758"
LOW_CARDINALITY = "LowCardinality(String)"


@dataclass(frozen=True)
class Query:
    """The SQL of a metric query gives the column `value`, and `label` and `seconds` where the answer has them."""

    name: str
    parameters: Json
    sql: str


@dataclass(frozen=True)
class Dataset:
    name: str
    line_count: int
    generate_segment: SegmentGenerator
    queries: list[Query]
    # ClickHouse's columns beside the common ones. It computes the second kind during the insert.
    input_columns: tuple[str, ...] = ()
    computed_columns: tuple[str, ...] = ()
    is_clickhouse_merged: bool = True
    # If true, Wintrail keeps about 16 merged parts, as it does under continuous inserts.
    measures_refreshes: bool = False


def make_time_condition(start_seconds: int, end_seconds: int, operators: tuple[str, str] = (">", "<=")) -> str:
    """ClickHouse 26.7 can omit rows when it compares a DateTime64 with an integer literal."""
    return " AND ".join(f"timestamp {operator} toDateTime64({seconds}, 9, 'UTC')"
                        for operator, seconds in zip(operators, (start_seconds, end_seconds)))


def make_instant_query(name: str, expression: str, sql: str) -> Query:
    """A range of 12 h at this time includes every skewed timestamp."""
    return Query(name, {"query": expression, "time": END_SECONDS + 3 * 3600}, sql)


def make_count_query(name: str, log_query: str, condition: str) -> Query:
    return make_instant_query(name, f"sum(count_over_time({log_query} [12h]))",
                              f"SELECT count() AS value FROM logs.lines WHERE {condition}")


def make_top_query(name: str, log_query: str, label: str, expression: str, condition: str = "true") -> Query:
    return make_instant_query(name, f"topk(20, sum by ({label}) (count_over_time({log_query} [12h])))",
                              f"SELECT {expression} AS label, count() AS value FROM logs.lines WHERE {condition} "
                              "GROUP BY label ORDER BY value DESC LIMIT 20")


def make_percentile_query(log_query: str, label: str, sample: str, expression: str, condition: str = "true") -> Query:
    """quantileExactInclusive interpolates as LogQL does."""
    return make_instant_query(f"p99 by {label}", f"quantile_over_time(0.99, {log_query} [12h]) by ({label})",
                              f"SELECT {expression} AS label, quantileExactInclusive(0.99)({sample}) AS value "
                              f"FROM logs.lines WHERE {condition} GROUP BY label")


def make_newest_query(name: str, log_query: str, condition: str) -> Query:
    return Query(name, {"query": log_query, "start": START_SECONDS, "end": END_SECONDS, "limit": 100},
                 f"SELECT * FROM logs.lines WHERE {condition} AND "
                 f"{make_time_condition(START_SECONDS, END_SECONDS, ('>=', '<'))} ORDER BY timestamp DESC LIMIT 100")


def make_step_sql(expression: str, condition: str, start_seconds: int, end_seconds: int) -> str:
    """Count each line at the first step that is not before it."""
    step_ns = STEP_SECONDS * 10**9
    return (f"SELECT {expression} AS label, count() AS value, "
            f"toUInt32(intDiv(toUnixTimestamp64Nano(timestamp) + {step_ns - 1}, {step_ns}) * {STEP_SECONDS}) "
            f"AS seconds FROM logs.lines WHERE {condition} AND {make_time_condition(start_seconds, end_seconds)} "
            "GROUP BY label, seconds")


def make_top_rate_query(start_seconds: int, end_seconds: int) -> Query:
    return Query("topk of rate by service",
                 {"query": "topk(10, sum by (service) (rate({}[1m])))", "start": start_seconds, "end": end_seconds,
                  "step": STEP_SECONDS},
                 "SELECT label, window_end AS seconds, total / 60 AS value FROM ("
                 "SELECT label, seconds + delay AS window_end, sum(value) AS total "
                 f"FROM ({make_step_sql('service', 'true', start_seconds - 60, end_seconds)}) "
                 f"ARRAY JOIN range(0, 60, {STEP_SECONDS}) AS delay "
                 f"WHERE window_end BETWEEN {start_seconds} AND {end_seconds} GROUP BY label, window_end "
                 "ORDER BY total DESC LIMIT 10 BY window_end)")


def make_dashboard_queries(end_seconds: int) -> list[Query]:
    start_seconds = end_seconds - REFRESH_WINDOW_SECONDS
    steps = {"start": start_seconds, "end": end_seconds, "step": STEP_SECONDS}
    window = make_time_condition(start_seconds, end_seconds)
    return [
        Query("count by level, each step",
              {"query": f"sum by (level) (count_over_time({{}}[{STEP_SECONDS}s]))"} | steps,
              make_step_sql("level", "true", start_seconds - STEP_SECONDS, end_seconds)),
        make_top_rate_query(start_seconds, end_seconds),
        Query("equality, each step", {"query": f'sum(count_over_time({{host="{HOST}"}}[{STEP_SECONDS}s]))'} | steps,
              make_step_sql("''", f"host = '{HOST}'", start_seconds - STEP_SECONDS, end_seconds)),
        Query("substring with digits, one total",
              {"query": f'sum(count_over_time({{}} |= "1234" [{REFRESH_WINDOW_SECONDS}s]))', "time": end_seconds},
              f"SELECT count() AS value FROM logs.lines WHERE position(message, '1234') > 0 AND {window}"),
        Query("top hosts by errors, one total",
              {"query": f'topk(10, sum by (host) (count_over_time({{level="error"}}[{REFRESH_WINDOW_SECONDS}s])))',
               "time": end_seconds},
              f"SELECT host AS label, count() AS value FROM logs.lines WHERE level = 'error' AND {window} "
              "GROUP BY label ORDER BY value DESC LIMIT 10")]


SUBSTRING_QUERY = make_count_query("substring with digits", '{} |= "1234"', "position(message, '1234') > 0")
COMMON_QUERIES = [make_newest_query("newest 100 by host", f'{{host="{HOST}"}}', f"host = '{HOST}'"), SUBSTRING_QUERY,
                  make_top_rate_query(START_SECONDS, END_SECONDS)]


def make_nested_dataset() -> Dataset:
    """With the default of 1,024 dynamic paths, a merge of ClickHouse needs over 20,000 file descriptors."""
    city = "context.caller.device.user_city"
    return Dataset(
        "nested", 3_000_000, make_bench_generator("--shape", "nested"),
        [make_count_query("equality", f'{{{city}="London"}}', f"{city}.:String = 'London'"),
         make_top_query("group, low cardinality", "{}", city.replace(".", "_"), f"{city}.:String"),
         make_top_query("group, high cardinality", "{}", "host", "host"),
         make_count_query("sparse key", '{context_flags_thread_city="London"}',
                          "context.flags.thread_city.:String = 'London'"),
         make_count_query("numeric comparison", "{} | request_routing_pipeline_ms > 500",
                          "request.routing.pipeline_ms.:Float64 > 500"), *COMMON_QUERIES],
        (*(f"{name} JSON(max_dynamic_paths = 32)" for name in ("request", "response", "context", "usage")),
         "tags Array(String)"), is_clickhouse_merged=False)


def make_container_dataset() -> Dataset:
    paths = ("namespace", "pod_uid", "node", "image", "labels.team", "labels.zone", "`labels.pod-template-hash`")
    return Dataset(
        "container", 15_000_000, make_bench_generator("--shape", "container"),
        [make_count_query("equality", '{kubernetes_namespace="thread"}', "kubernetes.namespace = 'thread'"),
         make_top_query("group, low cardinality", "{}", "kubernetes_labels_zone", "kubernetes.labels.zone"),
         make_top_query("group, high cardinality", "{}", "kubernetes_pod_uid", "kubernetes.pod_uid"), *COMMON_QUERIES],
        (f"stream {LOW_CARDINALITY}", f"kubernetes JSON({', '.join(f'{path} {LOW_CARDINALITY}' for path in paths)})"))


def make_json_dataset() -> Dataset:
    return Dataset(
        "json", 5_000_000, generate_access_segment,
        [make_count_query("equality", '{} | json | status="503"', "parsed.status = 503"),
         make_top_query("group, low cardinality", "{} | json", "method", "parsed.method"),
         make_top_query("group, high cardinality", "{} | json", "remote_addr", "parsed.remote_addr"),
         make_count_query("sparse key", '{} | json | upstream_error="reset"',
                          "parsed.upstream_error.:String = 'reset'"),
         make_count_query("numeric comparison", "{} | json | request_time > 0.5", "parsed.request_time > 0.5"),
         make_percentile_query("{} | json | unwrap request_time", "method", "parsed.request_time", "parsed.method"),
         make_newest_query("newest 100 by address", '{} | json | remote_addr="10.0.1.44"',
                           "parsed.remote_addr = '10.0.1.44'"), SUBSTRING_QUERY],
        computed_columns=(f"parsed JSON(status UInt16, method {LOW_CARDINALITY}, remote_addr String, "
                          "request_time Float64) MATERIALIZED message",))


def make_logfmt_dataset() -> Dataset:
    types = {"route": LOW_CARDINALITY, "method": LOW_CARDINALITY, "customer_id": "String", "status": "UInt16",
             "duration_ms": "UInt32"}
    return Dataset(
        "logfmt", 5_000_000, make_bench_generator("--shape", "logfmt"),
        [make_count_query("equality", '{} | logfmt | status="500"', "status = 500"),
         make_top_query("errors by route", "{} | logfmt | status >= 500", "route", "route", "status >= 500"),
         make_top_query("group, high cardinality", "{} | logfmt", "customer_id", "customer_id"),
         make_percentile_query("{} | logfmt | unwrap duration_ms", "method", "duration_ms", "method"),
         make_newest_query("newest 100 by customer", '{} | logfmt | customer_id="cus_123516"',
                           "customer_id = 'cus_123516'")],
        computed_columns=tuple(f"{name} {type_name} MATERIALIZED extract(message, ' {name}=([^ ]*)')"
                               for name, type_name in types.items()))


def make_standard_dataset(name: str, *flags: str) -> Dataset:
    return Dataset(
        name, 15_000_000, make_bench_generator(*flags),
        [make_count_query("equality", f'{{host="{HOST}"}}', f"host = '{HOST}'"),
         make_top_query("group, high cardinality", "{}", "host", "host"),
         make_count_query("key presence", '{trace_id!=""}', "trace_id != ''"), *COMMON_QUERIES],
        measures_refreshes=True)


def make_real_dataset(directory: Path) -> Dataset:
    """Free text has no schema that an insert could extract, so both systems parse it in the query."""
    nginx = '{service=~"nginx-[0-9]+"} | pattern `<_> "<method> <path> <_>" <status> <size> <_>`'
    is_nginx = "match(service, '^nginx-[0-9]+$')"
    duration = "duration: (?P<duration_ms>[0-9.]+) ms  statement: (?P<verb>[A-Z]+)"
    groups = f"extractGroups(message, '{duration}')"
    return Dataset(
        "real", 5_000_000, make_corpus_generator(directory),
        [make_top_query("nginx by status", nginx, "status", "splitByChar(' ', message)[9]", is_nginx),
         make_top_query("nginx top paths", nginx, "path", "splitByChar(' ', message)[7]", is_nginx),
         make_percentile_query(f'{{service=~"postgresql-.*"}} | regexp `{duration}` | unwrap duration_ms', "verb",
                               f"toFloat64OrZero({groups}[1])", f"{groups}[2]",
                               f"service LIKE 'postgresql-%' AND notEmpty({groups})"),
         make_count_query("word", '{} |= "ENOENT"', "position(message, 'ENOENT') > 0"),
         make_count_query("regular expression", r"{} |~ `openat\(.*\.so`", r"match(message, 'openat\\(.*\\.so')"),
         SUBSTRING_QUERY])


def make_datasets(real_log_directory: Path | None) -> list[Dataset]:
    datasets = [make_nested_dataset(), make_container_dataset(), make_json_dataset(), make_logfmt_dataset(),
                make_standard_dataset("standard"), make_standard_dataset("skewed", "--skew-fraction", "0.05")]
    return datasets + ([make_real_dataset(real_log_directory)] if real_log_directory else [])
