"""A shard that loses data does not hide the lines of other shards."""

import itertools
import json
import shutil

from local_cluster import wait_until
from operated_cluster import NODES, OperatedCluster

BASE_PORT = 17160


def test_selector_finds_a_line_whose_alias_row_was_given_up(tmp_path):
    with OperatedCluster(tmp_path / "cluster", BASE_PORT, ["--shards", 4], ["--part-interval", "10ms"]) as cluster:
        def send_query(service):
            return cluster.send_request("GET", "/api/v1/query", query=f'{{service_name="{service}"}}')

        alias_shards = set(send_query("alias").parse_json()["positions"])
        service = next(name for name in "abcdefghij"
                       if alias_shards.isdisjoint(send_query(name).parse_json()["positions"]))
        cluster.run_command("insert", stdin=json.dumps({"service": service, "service_name": "alias"}).encode())
        cluster.wait_until_settled()
        cluster.kill_processes(*NODES)
        for name, shard in itertools.product(NODES, alias_shards):
            shutil.rmtree(cluster.directory / name / "shards" / shard)
        cluster.start_processes(*NODES)
        wait_until(lambda: cluster.run_command("admin", "restore-log", "--allow-data-loss", expected_exit_code=None) and
                   send_query("alias").status == 200, "the shard answers again")
        assert len(send_query("alias").parse_json()["lines"]) == 1
