"""Rules against a real Alertmanager and Prometheus, also while the evaluating node is killed or frozen."""

import json
import signal
import subprocess
import threading
import time
import urllib.parse
from contextlib import contextmanager
from datetime import datetime
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer
from types import SimpleNamespace

import pytest
from local_cluster import LocalCluster, send_request, wait_until

BASE_PORT = 11700
ALERTMANAGER_URL, PROMETHEUS_URL, WEBHOOK_URL, ABSENT_URL = (f"http://127.0.0.1:{BASE_PORT + 20 + n}" for n in range(4))
NODES = ["node-0", "node-1", "node-2"]
INTERVAL_SECONDS = 2
# Each alert is a group of its own, and a change is notified within a tenth of a second.
ALERTMANAGER_CONFIGURATION = {
    "route": {"receiver": "test", "group_by": ["..."], "group_wait": "1ms", "group_interval": "100ms"},
    "receivers": [{"name": "test", "webhook_configs": [{"url": WEBHOOK_URL}]}]}
RULES = """\
groups:
  - name: NAME
    interval: 2s
    query_offset: 1s
    labels:
      team: shop
    rules:
      - alert: NAME
        expr: sum by (service) (count_over_time({service="NAME"} |= "timeout" [WINDOW])) > 0
        for: HOLD
        labels:
          severity: page
        annotations:
          summary: '{{ $labels.service | toUpper }} has {{ $value | humanize }} timeouts in {{ $externalLabels.site }}'
      - record: NAME:timeouts
        expr: sum(count_over_time({service="NAME"} [WINDOW]))
"""


class WebhookHandler(BaseHTTPRequestHandler):
    def do_POST(self):
        alerts = json.loads(self.rfile.read(int(self.headers["Content-Length"])))["alerts"]
        self.server.notifications.extend(alert | {"time": time.time()} for alert in alerts)
        self.send_response(200)
        self.end_headers()

    def log_message(self, *_):
        pass


def is_ready(url):
    try:
        return send_request("GET", url, "/-/ready").status == 200
    except OSError:
        return False


@contextmanager
def run_server(directory, url, program, configuration, *flags):
    (directory / f"{program}.yml").write_text(json.dumps(configuration))
    with open(directory / f"{program}.log", "w") as log:
        process = subprocess.Popen([program, f"--config.file={program}.yml", *flags,
                                    f"--web.listen-address={url.removeprefix('http://')}"], cwd=directory, stderr=log)
    try:
        wait_until(lambda: is_ready(url), f"{program} is ready")
        yield process
    finally:
        process.kill()
        process.wait()


@pytest.fixture(scope="module")
def system(tmp_path_factory):
    directory = tmp_path_factory.mktemp("alerts")
    (directory / "rules").mkdir()
    node_flags = ["--rules-dir", directory / "rules", "--alertmanager-url", f"{ABSENT_URL},{ALERTMANAGER_URL}",
                  "--remote-write-url", f"{PROMETHEUS_URL}/api/v1/write", "--external-labels", "site=test"]
    with (ThreadingHTTPServer(("127.0.0.1", urllib.parse.urlsplit(WEBHOOK_URL).port), WebhookHandler) as webhook,
          run_server(directory, ALERTMANAGER_URL, "prometheus-alertmanager", ALERTMANAGER_CONFIGURATION,
                     "--storage.path=alertmanager", "--cluster.listen-address="),
          run_server(directory, PROMETHEUS_URL, "prometheus", {}, "--storage.tsdb.path=prometheus",
                     "--web.enable-remote-write-receiver"),
          LocalCluster(directory / "cluster", BASE_PORT, node_flags=list(map(str, node_flags))) as cluster):
        webhook.notifications = []
        threading.Thread(target=webhook.serve_forever, daemon=True).start()
        yield SimpleNamespace(cluster=cluster, rules_directory=directory / "rules", notifications=webhook.notifications)
        webhook.shutdown()


def write_rules(system, name, text=RULES, tenant="default", window="1h", hold="0s"):
    path = system.rules_directory / tenant / f"{name}.yaml"
    path.parent.mkdir(exist_ok=True)
    path.write_text(text.replace("NAME", name).replace("WINDOW", window).replace("HOLD", hold))
    system.cluster.send_signal(signal.SIGHUP, *NODES)
    return path


def get_rule(system, name, node="node-0", tenant="default"):
    groups = system.cluster.send_request("GET", "/prometheus/api/v1/rules", headers={"X-Scope-OrgID": tenant},
                                         name=node, rule_name=name).parse_json()["data"]["groups"]
    return groups[0]["rules"][0] if groups else {}


def wait_for_rule(system, name, node="node-0", tenant="default", **expected):
    wait_until(lambda: expected.items() <= get_rule(system, name, node, tenant).items(), f"{name} has {expected}")
    return get_rule(system, name, node, tenant)


def insert_timeouts(system, service, count=1, *flags):
    system.cluster.run_command("insert", "--service", service, *flags, stdin=b"payment timeout\n" * count)


def list_notifications(system, name):
    return [alert for alert in system.notifications if alert["labels"]["alertname"] == name]


def list_statuses(system, name):
    return [alert["status"] for alert in list_notifications(system, name)]


def query_prometheus(query):
    target = "/api/v1/query?" + urllib.parse.urlencode({"query": query})
    return send_request("GET", PROMETHEUS_URL, target).parse_json()["data"]["result"]


def parse_time(text):
    return datetime.fromisoformat(text).timestamp()


def check_samples_have_no_gap(metric, since_seconds):
    wait_until(lambda: any(series["values"][-1][0] > since_seconds for series in query_prometheus(f"{metric}[1h]")),
               f"Prometheus has recent samples of {metric}")
    times = [sample[0] for sample in query_prometheus(f"{metric}[1h]")[0]["values"]]
    assert {later - earlier for earlier, later in zip(times, times[1:])} == {INTERVAL_SECONDS}


def test_an_alert_fires_and_resolves_and_a_recorded_series_ends(system):
    write_rules(system, "basic", tenant="shop", window="8s")
    wait_for_rule(system, "basic", tenant="shop", health="ok", state="inactive", holders=NODES)
    insert_timeouts(system, "basic", 7)
    insert_timeouts(system, "basic", 1500, "--tenant", "shop")
    wait_until(lambda: list_statuses(system, "basic") == ["firing"], "the alert is notified")
    labels = {"alertname": "basic", "service": "basic", "severity": "page", "team": "shop"}
    notification = list_notifications(system, "basic")[0]
    assert notification["labels"] == labels | {"site": "test", "wintrail_tenant": "shop"}
    assert notification["annotations"] == {"summary": "BASIC has 1.5k timeouts in test"}
    link = urllib.parse.urlsplit(notification["generatorURL"])
    assert (link.path, urllib.parse.parse_qs(link.query)["tenant"]) == ("/ui/", ["shop"])

    def list_alerts(tenant):
        response = system.cluster.send_request("GET", "/prometheus/api/v1/alerts", headers={"X-Scope-OrgID": tenant})
        return [(alert["labels"], alert["state"], alert["value"]) for alert in response.parse_json()["data"]["alerts"]]

    assert list_alerts("shop") == [(labels, "firing", "1.5e+03")]
    assert list_alerts("other") == []
    assert b"BASIC has 1.5k timeouts" in system.cluster.run_command("rules", "list", "--tenant", "shop").stdout
    wait_until(lambda: list_statuses(system, "basic") == ["firing", "resolved"], "the alert is resolved")
    wait_until(lambda: not query_prometheus("basic:timeouts"), "the series is stale")
    [series] = query_prometheus("basic:timeouts[1h]")
    assert series["metric"] == {"__name__": "basic:timeouts", "site": "test", "team": "shop", "wintrail_tenant": "shop"}
    assert [value for _, value in series["values"]] == ["1500"] * 4


@pytest.mark.parametrize("fault", ["kill", "freeze"])
def test_the_loss_of_the_evaluating_machine_neither_restarts_nor_delays_nor_resolves_an_alert(system, fault):
    cluster = system.cluster

    @contextmanager
    def lose_evaluator(rule_name):
        node = wait_for_rule(system, rule_name, health="ok", holders=NODES)["evaluatedBy"]
        machine = [node, node.replace("node", "coordinator")]
        cluster.kill_processes(*machine) if fault == "kill" else cluster.send_signal(signal.SIGSTOP, *machine)
        yield next(name for name in NODES if name != node)
        cluster.start_processes(*machine) if fault == "kill" else cluster.send_signal(signal.SIGCONT, *machine)
        cluster.wait_until_healthy()

    write_rules(system, fault, hold="10s")
    insert_timeouts(system, fault)
    active_time = wait_for_rule(system, fault, state="pending")["alerts"][0]["activeAt"]
    with lose_evaluator(fault) as survivor:
        wait_until(lambda: list_statuses(system, fault), "the alert is notified")
        assert get_rule(system, fault, survivor)["alerts"][0]["activeAt"] == active_time
    notification = list_notifications(system, fault)[0]
    assert parse_time(notification["startsAt"]) == parse_time(active_time) + 10
    assert notification["time"] < parse_time(notification["startsAt"]) + 2 * INTERVAL_SECONDS
    with lose_evaluator(f"{fault}:timeouts"):
        check_samples_have_no_gap(f"{fault}:timeouts", time.time() + INTERVAL_SECONDS)
    check_samples_have_no_gap(f"{fault}:timeouts", time.time() + INTERVAL_SECONDS)
    assert list_statuses(system, fault) == ["firing"]


def test_a_failed_query_makes_the_rule_unhealthy_and_keeps_its_alert_firing(system):
    cluster = system.cluster

    def get_end_time():
        alerts = send_request("GET", ALERTMANAGER_URL, "/api/v2/alerts?filter=alertname%3Doutage").parse_json()
        return parse_time(alerts[0]["endsAt"])

    write_rules(system, "outage")
    insert_timeouts(system, "outage")
    wait_until(lambda: list_statuses(system, "outage"), "the alert is notified")
    stopped_names = ["node-1", "node-2", "coordinator-1", "coordinator-2"]
    cluster.kill_processes(*stopped_names)
    rule = wait_for_rule(system, "outage", health="err")
    assert rule["state"] == "firing" and rule["lastError"]
    end_time = get_end_time()
    wait_until(lambda: get_end_time() > end_time, "the alert is extended")
    assert cluster.read_metric("wintrail_rules_unhealthy") > 0
    assert cluster.read_metric("wintrail_rule_evaluation_failures_total") > 0
    assert b"node-1 did not answer" in cluster.run_command("rules", "list").stderr
    cluster.start_processes(*stopped_names)
    wait_for_rule(system, "outage", health="ok", state="firing", holders=NODES)
    check_samples_have_no_gap("outage:timeouts", time.time())
    assert list_statuses(system, "outage") == ["firing"]
    cluster.wait_until_healthy()


def test_samples_have_no_gap_after_all_nodes_restart(system):
    cluster = system.cluster

    def has_saved_after(since_seconds):
        paths = list((system.rules_directory.parent / "cluster").rglob("recorded_times"))
        return len(paths) == len(NODES) and all(path.stat().st_mtime > since_seconds for path in paths)

    insert_timeouts(system, "restart")
    write_rules(system, "restart")
    wait_until(lambda: any(len(series["values"]) >= 3 for series in query_prometheus("restart:timeouts[1h]")),
               "Prometheus has three samples")
    sample_seconds = time.time()
    wait_until(lambda: has_saved_after(sample_seconds), "the nodes have saved the written times")
    cluster.kill_processes(*NODES)
    time.sleep(2 * INTERVAL_SECONDS)
    cluster.start_processes(*NODES)
    check_samples_have_no_gap("restart:timeouts", time.time())
    cluster.wait_until_healthy()


def test_an_invalid_file_is_refused_with_its_line_and_its_old_rules_stay(system):
    cluster = system.cluster
    write_rules(system, "edited", tenant="edits")
    wait_for_rule(system, "edited", tenant="edits", holders=NODES)
    assert b"recording rules are valid" in cluster.run_command("rules", "check", system.rules_directory).stdout
    path = write_rules(system, "edited", RULES.replace("for: HOLD", "for: soon"), tenant="edits")
    write_rules(system, "added", tenant="edits")
    wait_for_rule(system, "added", tenant="edits", holders=NODES)
    assert get_rule(system, "edited", tenant="edits")["holders"] == NODES
    message = f"{path}:10: for: "
    assert message.encode() in cluster.run_command("rules", "check", path, expected_exit_code=2).stderr
    assert message.encode() in cluster.run_command("rules", "list", "--tenant", "edits").stderr
    assert message.encode() not in cluster.run_command("rules", "list").stderr
    wait_until(lambda: message in cluster.read_log("node-1"), "the node has logged the error")
    assert cluster.read_metric("wintrail_rule_files_refused") == 1

    cluster.kill_processes("node-2")
    cluster.start_processes("node-2")
    wait_for_rule(system, "added", tenant="edits", holders=NODES)
    assert get_rule(system, "edited", "node-2", "edits")["holders"] == NODES[:2]
    path.unlink()
    cluster.send_signal(signal.SIGHUP, *NODES)
    wait_until(lambda: not get_rule(system, "edited", tenant="edits"), "the rule is gone")


@pytest.mark.parametrize("prefix", ["/loki/api/v1/rules", "/api/prom/rules"])
def test_lokis_endpoints_return_yaml_and_refuse_writes(system, prefix, tmp_path):
    def send_tenant_request(method, path, tenant="yaml"):
        return system.cluster.send_request(method, prefix + path, headers={"X-Scope-OrgID": tenant})

    write_rules(system, "listed", RULES.replace("name: NAME", "name: a/b c"), tenant="yaml", hold="5m")
    wait_for_rule(system, "listed", tenant="yaml", holders=NODES)
    body = send_tenant_request("GET", "").body
    assert send_tenant_request("GET", "/listed.yaml").body == body
    (tmp_path / "copy.yaml").write_bytes(body.replace(b"listed.yaml:", b"groups:"))
    assert b"1 alerting and 1 recording" in system.cluster.run_command("rules", "check", tmp_path / "copy.yaml").stdout
    group = send_tenant_request("GET", "/listed.yaml/a%2Fb%20c").body
    assert group.startswith(b"name: 'a/b c'\n") and b"for: '5m'" in group
    assert send_tenant_request("GET", "/listed.yaml/other").status == 404
    assert send_tenant_request("GET", "", tenant="other").status == 404
    for method, path in [("POST", "/listed.yaml"), ("DELETE", "/listed.yaml"), ("DELETE", "/listed.yaml/a")]:
        response = send_tenant_request(method, path)
        assert response.status == 400 and b"--rules-dir" in response.body
