"""The work of a tenant's rules that is not yet charged to the limits of a query."""

import json
import threading
from contextlib import contextmanager
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer

from known_bugs import expect_known_bug, known_bug
from local_cluster import LocalCluster, make_lines, wait_until

BASE_PORT = 27820
RECEIVER_PORT = BASE_PORT + 19
ALERT_COUNT = 300
QUERY = 'sum by (index) (count_over_time({service="app"} [1h]))'


class AlertReceiver(BaseHTTPRequestHandler):
    def do_POST(self):
        self.server.body_sizes.append(len(self.rfile.read(int(self.headers["Content-Length"]))))
        self.send_response(200)
        self.end_headers()

    def log_message(self, *_):
        pass


def get_rule(cluster):
    body = cluster.send_request("GET", "/prometheus/api/v1/rules", exclude_alerts="true").parse_json()
    return body["data"]["groups"][0]["rules"][0] if body.get("data", {}).get("groups") else {}


@contextmanager
def run_rule(directory, rule, *node_flags):
    """Yields a cluster in which the query of `rule` has ALERT_COUNT series."""
    (directory / "rules/default").mkdir(parents=True)
    group = {"name": "test", "interval": "2s", "query_offset": "0s", "rules": [{"alert": "Test", "expr": QUERY} | rule]}
    (directory / "rules/default/test.yaml").write_text(json.dumps({"groups": [group]}))
    flags = ["--rules-dir", str(directory / "rules"), "--shutdown-delay", "0s", *node_flags]
    with LocalCluster(directory / "cluster", BASE_PORT, ["--shards", "1"], flags) as cluster:
        cluster.run_command("insert", stdin=make_lines("app", ALERT_COUNT))
        yield cluster


@known_bug("each alert repeats the query in its link, which the limit of 16 MiB does not count")
def test_alerts_with_their_links_stay_within_the_limit_of_a_rule(tmp_path):
    # Each space takes three bytes in a URL.
    query = QUERY.replace(" [1h]", f' != "{" /" * 15_000}" [1h]')
    with ThreadingHTTPServer(("127.0.0.1", RECEIVER_PORT), AlertReceiver) as receiver:
        receiver.body_sizes = []
        threading.Thread(target=receiver.serve_forever, daemon=True).start()
        try:
            with run_rule(tmp_path, {"expr": query},
                          "--alertmanager-url", f"http://127.0.0.1:{RECEIVER_PORT}") as cluster:
                wait_until(lambda: receiver.body_sizes or "MiB" in get_rule(cluster).get("lastError", ""),
                           "alerts are sent, or the rule exceeds a limit")
        finally:
            receiver.shutdown()
    with expect_known_bug():
        assert max(receiver.body_sizes, default=0) <= 16 << 20


@known_bug("a listing of alerts is built on the event loop, and is not charged to the query memory")
def test_listing_of_alerts_is_charged_to_the_query_memory(tmp_path):
    rule = {"for": "1h", "annotations": {"text": '{{ repeat 30000 "x" }}'}}
    with run_rule(tmp_path, rule, "--query-memory", "4MiB") as cluster:
        wait_until(lambda: get_rule(cluster).get("state") == "pending"
                   or "memory" in get_rule(cluster).get("lastError", ""), "the rule has alerts, or exceeds a limit")
        response = cluster.send_request("GET", "/prometheus/api/v1/alerts")
    with expect_known_bug():
        assert len(response.body) <= 4 << 20


@known_bug("only each expansion of a template is limited, and not all those of one evaluation")
def test_templates_of_an_evaluation_are_bound_by_the_query_timeout(tmp_path):
    # An evaluation converts 240 MB of text, which takes several times the timeout.
    template = '{{ $text := repeat 40000 "ab" }}{{ range 10 }}{{ $unused := upper $text | len }}{{ end }}'
    rule, listed_rule = {"annotations": {"text": template}}, {}
    with run_rule(tmp_path, rule, "--query-timeout", "200ms") as cluster:
        def is_evaluated():
            listed_rule.update(get_rule(cluster))
            return listed_rule.get("state") == "firing" or "template" in listed_rule.get("lastError", "")

        wait_until(is_evaluated, "the rule has alerts, or its templates exceed a limit")
    with expect_known_bug():
        assert "template" in listed_rule.get("lastError", "")
