"""A real Prometheus, configured from the runbook, against a secured cluster."""

import re
import shutil
import subprocess
import time

from harness import poll_until, wait_until

from .client import Client
from .deployment import COORDINATORS, Deployment
from .manual import REPOSITORY, read_code_block, read_page
from .scenario import Environment, register_scenario

_PROMETHEUS_URL = "http://127.0.0.1:9090"


def _list_alerts(client: Client) -> set[str]:
    """Includes pending alerts, whose condition holds but has not yet lasted long enough."""
    return {alert["labels"]["alertname"]
            for alert in client.get(_PROMETHEUS_URL, "/api/v1/alerts").parse_json()["data"]["alerts"]}


@register_scenario
def raise_alerts(environment: Environment) -> None:
    recorder, client = environment.recorder, Client()
    cluster = Deployment(environment.binary, environment.scratch_directory, environment.log_directory, recorder)
    cluster.create(3, 2, "", "--sites", "a,b,c")
    rules = shutil.copy(REPOSITORY / "monitoring/alerts.yml", cluster.config_directory)
    config = re.sub(r"logs-(\d)\.example\.com", lambda match: cluster.machines[int(match[1])].address,
                    read_code_block("runbook.md", "scrape_configs"))
    (cluster.config_directory / "prometheus.yml").write_text(
        "global: {scrape_interval: 1s, evaluation_interval: 1s}\n" + config)
    subprocess.Popen(["prometheus", "--config.file=prometheus.yml", "--web.listen-address=127.0.0.1:9090",
                      f"--storage.tsdb.path={cluster.directory / 'prometheus'}"], cwd=cluster.config_directory,
                     stderr=subprocess.DEVNULL)
    with open(rules, encoding="utf-8") as rule_file:
        recorder.expect_equal("OP26", "alerts, against the runbook's sections",
                              sorted(set(re.findall(r"alert: (\w+)", rule_file.read()))),
                              sorted(re.findall(r"^## (Wintrail\w+)", read_page("runbook.md"), re.MULTILINE)))
    for _ in range(40):
        cluster.client.send("POST", cluster.urls[0], "/api/v1/insert", b"line\n")
        time.sleep(0.3)
    recorder.expect_equal("OP26", "alerts of a healthy cluster, whose disks are under the rule's 4 GiB",
                          sorted(_list_alerts(client)), ["WintrailDiskFillingUp"])

    def expect_alerts(*names: str) -> None:
        expected = {f"Wintrail{name}" for name in names}
        poll_until(lambda: cluster.client.send("POST", cluster.urls[0], "/api/v1/insert", b"line\n")
                   and expected <= _list_alerts(client), 90)
        recorder.expect_equal("OP26", f"missing among {names}", sorted(expected - _list_alerts(client)), [])

    cluster.run_client("admin", "merges", "pause")
    expect_alerts("MergesPaused")
    cluster.kill("node-2")
    expect_alerts("NodeDown", "ShardUnderReplicated")
    cluster.kill("node-1")
    expect_alerts("ShardUnavailable", "InsertsFailing")
    cluster.start("node-1", "node-2")
    cluster.wait_until_healthy()
    cluster.save_data(*COORDINATORS)
    for _ in range(10):  # A slow snapshot costs the store its quorum, and refused inserts would leave nothing to undo.
        wait_until(lambda: cluster.client.send("POST", cluster.urls[0], "/api/v1/insert", b"line\n").is_ok, 30,
                   "an insert is acknowledged")
    cluster.kill(*COORDINATORS)
    expect_alerts("StoreNoQuorum")
    cluster.roll_back_data(*COORDINATORS)
    cluster.start(*COORDINATORS)
    expect_alerts("StoreNeedsRestore", "ReplicaProblem")
    table = "".join(line for line in read_page("metrics.md").splitlines() if line.startswith("|"))
    for query in re.findall(r"`([^`]+)`", table):
        # Some queries list problems, of which there are none. Their inverses must list the other series.
        inverse = query.replace(" == 1", " == 0").replace(" unless ", " and ")
        for text in {query, inverse}:
            recorder.expect_equal("OP26", f"{text} has a result", bool(client.get(
                _PROMETHEUS_URL, "/api/v1/query", query=text).parse_json()["data"]["result"]), text == inverse)
