"""A given-up machine returns with blocks that it must quarantine, and `admin recover-quarantine` inserts them."""

import json
import shutil
import subprocess
import time

from local_cluster import make_lines, wait_until
from operated_cluster import COORDINATORS, OperatedCluster

BASE_PORT = 13080
NODE_FLAGS = ["--part-interval", "10ms", "--shutdown-delay", "0s"]
TENANTS = ["default", "red"]


def give_up_node_0(cluster, insert_only_copies):
    """Leaves node-0 stopped and given up, with the only copy of what `insert_only_copies` has changed."""
    cluster.insert_lines(1)
    cluster.wait_until_settled()
    wait_until(lambda: list(cluster.directory.glob("node-2/shards/0/*.part")), "node-2 holds the first part")
    cluster.kill_processes("node-2")
    insert_only_copies()
    cluster.kill_processes(*COORDINATORS, "node-0", "node-1")
    cluster.erase_disks(*COORDINATORS, "node-1")
    cluster.run_cluster_command("start", *COORDINATORS, "node-1", "node-2")
    wait_until(lambda: cluster.run_text_command("admin", "restore-log", "--give-up", "node-0",
                                                check=False).returncode == 0, "the log is restored")


def return_node_0(cluster, block_count):
    cluster.run_cluster_command("start", "node-0")
    wait_until(lambda: len(list(cluster.directory.glob("node-0/quarantine/*.part"))) >= block_count,
               "node-0 has quarantined its blocks")
    return sorted(cluster.directory.glob("node-0/quarantine/*.part"))


def recover(cluster, *arguments, **options):
    return cluster.run_command("admin", "recover-quarantine", *arguments, **options).stdout.decode()


def read_lines(cluster, tenant, selector='{service=~".+", service!="operated"}'):
    return sorted(cluster.run_command("query", selector, "--all", "--tenant", tenant).stdout.splitlines())


def read_streams(cluster, tenant):
    response = cluster.send_request("GET", "/loki/api/v1/query_range", headers={"X-Scope-OrgID": tenant},
                                    name="node-1", query='{zone="a"}', since="1h")
    return response.require_success().parse_json()["data"]["result"]


def test_lines_return_once_with_their_tenants_labels_and_fields(tmp_path):
    with OperatedCluster(tmp_path / "cluster", BASE_PORT, ("--shards", 1), NODE_FLAGS) as cluster:
        now_ns = time.time_ns()
        event = {"timestamp": now_ns, "service": "api", "message": "m", "pod": {"id": 7, "tags": [1, None]}}
        stream = {"stream": {"service_name": "web", "zone": "a"}, "values": [[str(now_ns), "line", {"trace": "t"}]]}
        expected = {}

        def insert_only_copies():
            for tenant in TENANTS:
                # Equal lines must keep their number, within a block and across blocks.
                for _ in range(2):
                    cluster.run_command("insert", "--tenant", tenant, stdin=json.dumps(event).encode())
                body = 3 * (json.dumps(event) + "\n").encode() + b"".join(make_lines(name, 5) for name in "abcdefgh")
                cluster.run_command("insert", "--tenant", tenant, stdin=body)
                cluster.send_request("POST", "/loki/api/v1/push", json.dumps({"streams": [stream]}).encode(), {
                    "Content-Type": "application/json", "X-Scope-OrgID": tenant}).require_success()
                expected[tenant] = read_lines(cluster, tenant), read_streams(cluster, tenant)
                assert len(expected[tenant][0]) == 46 and len(expected[tenant][1]) == 1

        def check_lines():
            assert {tenant: (read_lines(cluster, tenant), read_streams(cluster, tenant))
                    for tenant in TENANTS} == expected
            cluster.check_lines()

        give_up_node_0(cluster, insert_only_copies)
        cluster.run_text_command("admin", "add-shards", "--total", 4, "--shards-per-group", 2)
        # The key lookup of this batch makes shard 0 log its fence.
        cluster.insert_lines(1)
        paths = return_node_0(cluster, 8)
        wait_until(lambda: "recover-quarantine" in cluster.run_text_command("status", check=False).stdout,
                   "status names the command")

        assert "tenant red, service api: 3 absent" in recover(cluster, "--dry-run", *paths)
        recover(cluster, *paths, stdin=b"n\n", expected_exit_code=2)
        assert read_lines(cluster, "red") == []

        copies = [shutil.copy(path, tmp_path / f"copy-{index}") for index, path in enumerate(paths)]
        runs = [cluster.start_command("admin", "recover-quarantine", "--yes", *files, stdout=subprocess.DEVNULL)
                for files in (paths, paths, copies)]
        # The last one to begin supersedes the others.
        assert {run.wait(60) for run in runs} in ({0}, {0, 1})
        check_lines()
        assert recover(cluster, *paths).count("the cluster has every line") == len(paths)
        check_lines()


def test_block_without_batch_keys_returns_once_from_two_holders(tmp_path):
    with OperatedCluster(tmp_path / "cluster", BASE_PORT, ("--shards", 1), NODE_FLAGS) as cluster:
        line = json.dumps({"timestamp": int(time.time()), "service": "api", "message": "m"}).encode()

        # A block that follows a given-up routing change is quarantined without its keys.
        def insert_only_copies():
            cluster.run_command("admin", "add-shards", "--total", 2)
            for _ in range(2):
                cluster.run_command("insert", stdin=line)

        give_up_node_0(cluster, insert_only_copies)
        paths = return_node_0(cluster, 2)
        # A holder that has merged the blocks names its files after the merged part's insert time and id.
        copies = [shutil.copy(path, tmp_path / "1-{}-{}-00000000000000ab.part".format(*path.name.split("-")[1:3]))
                  for path in paths]
        renamed_copy = shutil.copy(paths[0], tmp_path / "copy.part")
        recover(cluster, "--yes", renamed_copy, *paths, *copies)
        assert len(cluster.export_lines("api")) == 2


def test_deleted_lines_return_only_on_request(tmp_path):
    with OperatedCluster(tmp_path / "cluster", BASE_PORT, ("--shards", 1), NODE_FLAGS) as cluster:
        now_s = int(time.time())

        def make_body(ages):
            return "".join(json.dumps({"timestamp": now_s - age, "service": "api", "message": f"age {age}"}) + "\n"
                           for age in ages).encode()

        def list_ages():
            return [int(line["message"].split()[1]) for line in cluster.export_lines("api")]

        give_up_node_0(cluster, lambda: cluster.run_command("insert", stdin=make_body([400, 300, 200, 100])))
        cluster.run_command("insert", stdin=make_body([100]))
        output = cluster.run_text_command("admin", "delete", '{service="api"}', "--to", now_s - 350, "--yes").stdout
        deletion_id = output.split("Deletion ")[1].split()[0]
        [path] = return_node_0(cluster, 1)

        output = recover(cluster, "--yes", path)
        assert "1 stored, 2 absent, 1 absent and possibly deleted" in output and f"deletion {deletion_id}" in output
        assert "can be deleted" not in output and list_ages() == [300, 200, 100]

        damaged_path = tmp_path / "damaged.part"
        damaged_path.write_bytes(bytes(1000))
        output = recover(cluster, "--yes", "--include-possibly-deleted", damaged_path, path, expected_exit_code=2)
        assert output.count("can be deleted") == 1 and list_ages() == [400, 300, 200, 100]


def test_interrupted_run_is_completed(tmp_path):
    with OperatedCluster(tmp_path / "cluster", BASE_PORT, ("--shards", 1), NODE_FLAGS) as cluster:
        # One block of several requests, with equal lines in all of them.
        line = json.dumps({"timestamp": int(time.time()), "service": "api", "message": "x" * 100_000}) + "\n"
        give_up_node_0(cluster, lambda: cluster.send_request("POST", "/api/v1/insert",
                                                             200 * line.encode()).require_success())
        cluster.run_command("admin", "delete", '{service="other"}', "--yes")
        [path] = return_node_0(cluster, 1)

        def count_lines():
            return cluster.get_status()["shards"][0]["rows"] - len(cluster.messages)

        arguments = ["--yes", "--include-possibly-deleted", path]
        with cluster.start_command("admin", "recover-quarantine", *arguments, stdout=subprocess.DEVNULL) as run:
            while count_lines() == 0:
                assert run.poll() is None
            run.kill()
        assert "the cluster has every line" in recover(cluster, *arguments)
        assert len(cluster.export_lines("api")) == 200


def test_status_names_a_deletion_that_its_returning_holder_cannot_repeat(tmp_path):
    with OperatedCluster(tmp_path / "cluster", BASE_PORT, ("--shards", 1), NODE_FLAGS) as cluster:
        outputs = []
        give_up_node_0(cluster, lambda: outputs.append(cluster.run_text_command(
            "admin", "delete", '{service="operated"}', "--from", "2020-01-02T03:04:05Z", "--yes").stdout))
        for path in cluster.directory.glob("node-0/shards/0/*.part"):
            path.write_bytes(bytes(path.stat().st_size))
        cluster.run_cluster_command("start", "node-0")

        deletion_id = outputs[0].split("Deletion ")[1].split()[0]
        report = f"deletion {deletion_id} (default tenant, from 2020-01-02T03:04:05"
        wait_until(lambda: report in cluster.run_text_command("status", check=False).stdout, "status has the report")
        assert cluster.read_metric("wintrail_unrepeated_deletions") == 1
        cluster.run_command("admin", "delete", '{service="operated"}', "--yes")
        [path] = cluster.directory.glob("node-0/quarantine/*.deletion")
        path.unlink()
        cluster.wait_until_healthy()
