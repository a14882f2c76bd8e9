"""The retention belongs to the cluster: no node's configuration shortens it."""

import json
import time

from local_cluster import wait_until
from operated_cluster import NODES, OperatedCluster

BASE_PORT = 8700
DAY_SECONDS = 86400


def test_only_a_confirmed_command_shortens_the_retention(tmp_path):
    options = ["--shards", 2, "--set", "node.retention=90d", "--set", "node-2.retention=1s"]
    with OperatedCluster(tmp_path / "cluster", BASE_PORT, options, ["--part-interval", "100ms"]) as cluster:
        wait_until(lambda: cluster.get_status()["retention_seconds"] == 90 * DAY_SECONDS, "the longest value applies")
        cluster.insert_lines()
        configuration = cluster.directory / "config/node-0/config.toml"
        configuration.write_text(configuration.read_text().replace("90d", "1s"))
        cluster.kill_processes("node-0")
        cluster.run_cluster_command("start", "node-0")
        cluster.wait_until_healthy()
        time.sleep(3)
        wait_until(lambda: "--retention 1s is ignored" in cluster.read_log("node-0"), "the warning is logged")
        assert "retention 90d" in cluster.run_text_command("status").stdout

        for answer in ["", "n\n"]:
            declined = cluster.run_text_command("admin", "set-retention", "1s", stdin=answer, check=False)
            assert declined.returncode != 0 and "deletes 80 lines" in declined.stdout and "--yes" in declined.stderr
        unconfirmed = cluster.send_request("POST", "/api/v1/admin/set-retention", retention="1s")
        assert unconfirmed.status == 409 and b"80 lines" in unconfirmed.body
        for invalid in ["30", "0s", "soon"]:
            assert "30d" in cluster.run_text_command("admin", "set-retention", invalid, "--yes", check=False).stderr
        cluster.run_text_command("admin", "set-retention", "120d")
        cluster.run_text_command("admin", "set-retention", "7d", stdin="Yes\r\n")
        assert cluster.get_status()["retention_seconds"] == 7 * DAY_SECONDS
        cluster.check_lines()

        cluster.run_text_command("admin", "set-retention", "1s", "--yes")
        wait_until(lambda: sum(cluster.read_metric("wintrail_expired_lines_total", name) for name in NODES) == 80,
                   "every line is counted as expired")
        assert cluster.export_lines("operated") == []
        wait_until(lambda: any("older than the retention of 1s" in cluster.read_log(name) for name in NODES),
                   "the expiry is logged")


def test_selector_asks_only_its_group_after_lines_have_expired(tmp_path):
    with OperatedCluster(tmp_path / "cluster", BASE_PORT, ["--shards", 12, "--set", "node.retention=1s"]) as cluster:
        def send_query(service):
            return cluster.send_request("GET", "/api/v1/query", query=f'{{service="{service}"}}', start=1).parse_json()

        line = json.dumps({"service": "stored", "service_name": "alias"})
        cluster.send_request("POST", "/api/v1/insert", line).require_success()
        wait_until(lambda: not send_query("stored")["lines"], "the line expires")
        assert [len(send_query(service)["positions"]) for service in ["stored", "alias"]] == [2, 2]


def test_unlogged_retention_can_be_lengthened_but_not_shortened(tmp_path):
    with OperatedCluster(tmp_path / "cluster", BASE_PORT, ["--shards", 1]) as cluster:
        def set_retention(retention):
            path = "/api/v1/admin/set-retention"
            preview = cluster.send_request("POST", path, retention=retention, dry_run="true").parse_json()
            return cluster.send_request("POST", path, retention=retention, confirm="true",
                                        precondition=preview["precondition"])

        cluster.wait_until_settled(lambda status: status["retention_seconds"])
        cluster.insert_lines(1)
        cluster.kill_processes("node-1", "node-2")
        for retention, expected_message in [("2s", b"the retention is set"), ("1s", b"no shard has recorded"),
                                            ("1d", b"the retention is set")]:
            response = set_retention(retention)
            assert response.status == 503 and expected_message in response.body, (retention, response.body)
        cluster.run_cluster_command("start", "node-1", "node-2")
        cluster.wait_until_settled(lambda status: status["retention_seconds"] == 86400)
        time.sleep(3)
        cluster.check_lines()
