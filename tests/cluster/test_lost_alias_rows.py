"""A shard that loses data or refuses a batch does not hide the lines of other shards."""

import itertools
import json
import shutil
from concurrent.futures import ThreadPoolExecutor

from local_cluster import wait_until
from operated_cluster import NODES, OperatedCluster

BASE_PORT = 17160


def test_selector_finds_a_line_after_the_shards_of_its_alias_were_given_up(tmp_path):
    with OperatedCluster(tmp_path / "cluster", BASE_PORT, ["--shards", 4], ["--part-interval", "10ms"]) as cluster:
        def send_query(service, label="service"):
            return cluster.send_request("GET", "/api/v1/query", query=f'{{{label}="{service}"}}')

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
        assert len(send_query("alias", "service_name").parse_json()["lines"]) == 1
        assert set(send_query("alias").parse_json()["positions"]) == alias_shards


def test_selector_finds_the_lines_that_arrived_while_the_shard_of_their_alias_was_down(tmp_path):
    options = ["--nodes", 6, "--shards", 6, "--shards-per-group", 1]
    with OperatedCluster(tmp_path / "cluster", BASE_PORT, options, ["--part-interval", "10ms"]) as cluster:
        cluster.wait_until_settled()
        placements = {str(shard["shard"]): shard["placement"] for shard in cluster.get_status()["shards"]}

        def send_query(query):
            return cluster.send_request("GET", "/api/v1/query", query=query)

        def find_shard(service):
            [shard] = send_query(f'{{service="{service}"}}').parse_json()["positions"]
            return shard

        def insert_line(service, message):
            line = {"service": service, "service_name": "alias", "message": message}
            return cluster.send_request("POST", "/api/v1/insert", json.dumps(line).encode())

        def list_messages(query):
            wait_until(lambda: send_query(query).status == 200, "every shard answers")
            return {line["message"] for line in send_query(query).parse_json()["lines"]}

        last_node, *stopped_nodes = sorted(placements[find_shard("alias")])
        services = {find_shard(f"service-{index}"): f"service-{index}" for index in range(40)}
        known_service, new_service, *_ = (service for shard, service in services.items()
                                          if not set(placements[shard]).issuperset(stopped_nodes))
        insert_line(known_service, "acknowledged").require_success()
        cluster.kill_processes(*stopped_nodes)
        with ThreadPoolExecutor() as executor:
            responses = executor.map(insert_line, [known_service, new_service], ["known alias", "new alias"])
            # A batch does not need the shard of its alias.
            assert [response.status for response in responses] == [200, 200]
        # No buffered piece survives at the third replica of the alias's shard.
        cluster.kill_processes(last_node)
        cluster.start_processes(*stopped_nodes, last_node)
        cluster.wait_until_settled()
        selected_messages, all_messages = list_messages('{service_name="alias"}'), list_messages("{}")
        assert selected_messages == all_messages == {"acknowledged", "known alias", "new alias"}
