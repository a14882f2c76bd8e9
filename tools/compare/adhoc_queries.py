"""The queries of measure_adhoc.py: what an engineer types during an incident."""

from dataclasses import dataclass


@dataclass(frozen=True)
class Query:
    name: str
    window_kind: str  # See make_window_parameters.
    selector: str  # Of the lines by whose count the CPU time is divided.
    text: str
    path: str = "/api/v1/query"


ALL_LINES = "{}"
# The generator's three busiest services, by the format of their messages.
TEXT_SERVICE = "svc-00001-backup"
JSON_LINES = '{service="svc-00000-balance"}'
TEXT_LINES = f'{{service="{TEXT_SERVICE}"}}'
LOGFMT_LINES = '{service="svc-00002-secret"}'

INCIDENT_QUERIES = [
    Query("address_count", "instant", ALL_LINES, 'sum by (service) (count_over_time({} |= "172.16.3.71" [1h]))'),
    Query("order_number_lines", "lines", ALL_LINES, '{} |= "1661400"'),
    Query("order_number_in_service", "lines", TEXT_LINES, TEXT_LINES + ' |= "1661400"'),
    Query("request_id_substring", "lines", ALL_LINES, '{} |= "9e164277981d6f53"'),
    Query("uuid_substring", "lines", ALL_LINES, '{} |= "e7fd238a-3963-a91d-9569-78afda58b9bf"'),
    Query("customer_substring", "instant", JSON_LINES, f'sum(count_over_time({JSON_LINES} |= "cus_103497" [1h]))'),
    Query("address_range", "instant", TEXT_LINES, f'sum(count_over_time({TEXT_LINES} |= ip("172.16.3.0/24") [1h]))'),
    Query("word_ignoring_case", "instant", ALL_LINES, 'sum by (service) (count_over_time({} |~ "(?i)TIMEOUT" [1h]))'),
    Query("word_per_minute", "steps", ALL_LINES, 'sum(count_over_time({} |= "timeout" [1m]))'),
    Query("absent_word_lines", "lines", ALL_LINES, '{} |= "OutOfMemoryError"'),
    Query("regex_alternation", "instant", ALL_LINES,
          'sum by (service) (count_over_time({} |~ "(?i)(refused|reset|rejected)" [1h]))'),
    Query("regex_wildcard", "instant", ALL_LINES,
          'sum by (service) (count_over_time({} |~ "could not .* timeout" [1h]))'),
    Query("regex_status_4xx", "steps", TEXT_LINES, f'sum(count_over_time({TEXT_LINES} |~ `" 4\\d\\d ` [1m]))'),
    Query("regex_without_literal", "instant", TEXT_LINES,
          f'sum(count_over_time({TEXT_LINES} |~ `\\d{{4}}\\.\\d+` [1h]))'),
    Query("stack_frame_word", "instant", ALL_LINES,
          'sum by (service) (count_over_time({} |= "voucherManager.cancel" [1h]))'),
    Query("json_group", "steps", JSON_LINES,
          f'sum by (route, status) (count_over_time({JSON_LINES} | json | __error__="" [1m]))'),
    Query("json_top_customers", "instant", JSON_LINES,
          f'topk(10, sum by (customer_id) (count_over_time({JSON_LINES} | json | __error__="" | status >= 500'
          ' [1h])))'),
    Query("json_slow_lines", "lines", JSON_LINES, JSON_LINES + ' | json | __error__="" | duration_ms > 60000'),
    Query("json_all_services", "instant", ALL_LINES,
          'sum by (service) (count_over_time({} | json | __error__="" | status >= 500 [1h]))'),
    Query("logfmt_average", "steps", LOGFMT_LINES,
          f'avg_over_time({LOGFMT_LINES} | logfmt | unwrap duration_ms | __error__="" [1m]) by (route)'),
    Query("pattern_by_status", "steps", TEXT_LINES,
          f'sum by (code) (count_over_time({TEXT_LINES} |= "HTTP/" | pattern `<_> "<_> <_> <_>" <code> <_>` [1m]))'),
    Query("regexp_top_clients", "instant", TEXT_LINES,
          f'topk(10, sum by (client) (count_over_time({TEXT_LINES} | regexp `^(?P<client>[0-9.]+) "` | client != ""'
          ' [1h])))'),
    Query("regexp_percentile", "steps", TEXT_LINES,
          f'quantile_over_time(0.99, {TEXT_LINES} |= " rt=" | regexp ` rt=(?P<rt>[0-9.]+)` | unwrap rt [1m])'
          ' by (service)'),
    Query("line_format_filter", "instant", JSON_LINES,
          f'sum(count_over_time({JSON_LINES} | json | __error__="" | line_format "{{{{.method}}}} {{{{.route}}}}"'
          ' |= "POST /api/v2/fare/batch" [1h]))'),
    Query("unaligned_error_rates", "unaligned_steps", ALL_LINES,
          'topk(10, sum by (service) (rate({level="error"}[1m])))'),
    Query("unaligned_levels", "unaligned_steps", JSON_LINES, f"sum by (level) (count_over_time({JSON_LINES}[15s]))"),
    Query("errors_by_zone", "steps", ALL_LINES,
          'sum by (kubernetes_labels_zone) (count_over_time({level="error"}[1m]))'),
    Query("machine_lines", "instant", ALL_LINES,
          'sum by (service) (count_over_time({kubernetes_node="pool-712"}[1h]))'),
    Query("context_lines", "context", TEXT_LINES, f'{{service="{TEXT_SERVICE}", host="{TEXT_SERVICE}-03c76"}}'),
    Query("label_values", "range", ALL_LINES, '{service=~".+"}', "/loki/api/v1/label/kubernetes_namespace/values"),
    Query("volume_by_service", "range", ALL_LINES, '{service=~".+"}', "/loki/api/v1/index/volume"),
]

NGINX_LINES = '{service=~"nginx-[0-9]+"}'
POSTGRESQL_LINES = '{service=~"postgresql-.*"}'
STRACE_LINES = '{service=~"strace-.*"}'
NGINX_PATTERN = '| pattern `<client> - <_> "<method> <path> <_>" <status> <size> <_>`'


def make_count_query(name: str, selector: str, pipeline: str, label: str = "service") -> Query:
    return Query(name, "instant", selector, f"topk(10, sum by ({label}) (count_over_time({selector} {pipeline} [1h])))")


REAL_QUERIES = [
    make_count_query("word", ALL_LINES, '|= "ENOENT"'),
    make_count_query("words_ignoring_case", ALL_LINES, '|~ "(?i)(refused|reset|no such)"'),
    make_count_query("number", ALL_LINES, '|= "1661400"'),
    make_count_query("address", ALL_LINES, '|= "172.16.3.71"'),
    make_count_query("address_range", NGINX_LINES, '|= ip("127.0.0.0/24")'),
    Query("hex_substring", "lines", ALL_LINES, '{} |= "9e164277981d6f53"'),
    Query("uuid_substring", "lines", ALL_LINES, '{} |= "e7fd238a-3963-a91d-9569-78afda58b9bf"'),
    make_count_query("regex_wildcard", ALL_LINES, r"|~ `openat\(.*\.so`"),
    make_count_query("regex_status_4xx", NGINX_LINES, r'|~ `" 4\d\d `'),
    make_count_query("regex_without_literal", STRACE_LINES, r"|~ `\d{4}\.\d+`"),
    make_count_query("pattern_by_status", NGINX_LINES, NGINX_PATTERN, "status"),
    make_count_query("pattern_top_paths", NGINX_LINES, NGINX_PATTERN + " | size > 50000", "path"),
    make_count_query("regexp_by_call", STRACE_LINES, r'| regexp ` (?P<call>\w+)\(` | call != ""', "call"),
    Query("regexp_percentile", "steps", POSTGRESQL_LINES,
          f"quantile_over_time(0.99, {POSTGRESQL_LINES} | regexp `duration: (?P<ms>[0-9.]+) ms  statement: "
          "(?P<verb>[A-Z]+)` | unwrap ms [1m]) by (verb)"),
    make_count_query("line_format_filter", NGINX_LINES,
                     NGINX_PATTERN + ' | line_format "{{.method}} {{.status}}" |= "GET 404"'),
]
