"""A given-up machine returns with the only copy of lines that were deleted in its absence, or of their deletion."""

import json

import pytest
from local_cluster import make_lines, wait_until
from operated_cluster import COORDINATORS, NODES, OperatedCluster

BASE_PORT = 14500


def give_up_only_copy(cluster, line_counts_by_tenant):
    """Leaves node-0 stopped and given up, with the only copy of a block of the service "secret" for each tenant."""
    cluster.insert_lines(1)
    wait_until(lambda: list(cluster.directory.glob("node-2/shards/**/*.part")), "node-2 holds the first part")
    cluster.wait_until_settled()
    cluster.kill_processes("node-2")
    for tenant, line_count in line_counts_by_tenant.items():
        cluster.run_command("insert", "--tenant", tenant, stdin=make_lines("secret", line_count))
    cluster.kill_processes(*COORDINATORS, "node-0", "node-1")
    cluster.erase_disks(*COORDINATORS, "node-1")
    cluster.start_processes(*COORDINATORS, "node-1", "node-2")
    wait_until(lambda: cluster.run_command("admin", "restore-log", "--give-up", "node-0",
                                           expected_exit_code=None).returncode == 0, "the log is restored")


@pytest.mark.parametrize(("deleted_tenant", "kept_tenant"), [("default", "other"), ("other", "default")])
def test_returning_block_that_a_deletion_covers_is_quarantined(tmp_path, deleted_tenant, kept_tenant):
    with OperatedCluster(tmp_path / "cluster", BASE_PORT, ["--shards", 1], ["--part-interval", "10ms"]) as cluster:
        give_up_only_copy(cluster, {deleted_tenant: 3, kept_tenant: 2})
        cluster.run_command("admin", "delete", '{service="secret"}', "--tenant", deleted_tenant, "--yes")

        def list_indexes(tenant):
            output = cluster.run_command("query", '{service="secret"}', "--forward", "--tenant", tenant).stdout
            return [json.loads(line)["index"] for line in output.splitlines()]

        cluster.start_processes("node-0")
        wait_until(lambda: list_indexes(kept_tenant), "the block of the other tenant is appended")
        assert (list_indexes(kept_tenant), list_indexes(deleted_tenant)) == ([0, 1], [])
        output = cluster.run_command("admin", "export-quarantine", "--tenant", deleted_tenant,
                                     *cluster.directory.glob("node-0/quarantine/*.part")).stdout
        assert [json.loads(line)["index"] for line in output.splitlines()] == [0, 1, 2]

        damaged_path = tmp_path / "damaged.part"
        damaged_path.write_bytes(bytes(1000))
        result = cluster.run_command("admin", "export-quarantine", "--tenant", deleted_tenant, damaged_path,
                                     *cluster.directory.glob("node-0/quarantine/*.part"), expected_exit_code=2)
        assert result.stdout == output and str(damaged_path).encode() in result.stderr


def test_deletion_applies_again_when_its_only_holder_returns(tmp_path):
    node_flags = ["--part-interval", "10ms", "--shutdown-delay", "0s"]
    with OperatedCluster(tmp_path / "cluster", BASE_PORT, ["--shards", 1], node_flags) as cluster:
        def list_indexes():
            result = cluster.run_command("query", '{service="secret"}', "--forward", expected_exit_code=None)
            return [json.loads(line)["index"] for line in result.stdout.splitlines()]

        cluster.run_command("insert", stdin=make_lines("secret", 5))
        wait_until(lambda: list(cluster.directory.glob("node-2/shards/**/*.part")), "node-2 holds the part")
        cluster.wait_until_settled()
        # With node-1 down, the acknowledgement shows that node-2 has fsynced its log.
        cluster.kill_processes("node-1")
        cluster.run_command("insert", stdin=make_lines("other", 1))
        cluster.start_processes("node-1")
        cluster.wait_until_settled()
        cluster.kill_processes("node-2")
        cluster.run_command("admin", "delete", '{service="secret"} | index > 2', "--yes")
        cluster.kill_processes(*COORDINATORS, "node-0", "node-1")
        cluster.erase_disks(*COORDINATORS, "node-1")
        cluster.start_processes(*COORDINATORS, "node-1", "node-2")
        wait_until(lambda: cluster.run_command("admin", "restore-log", "--give-up", "node-0",
                                               expected_exit_code=None).returncode == 0, "the log is restored")
        wait_until(lambda: list_indexes() == [0, 1, 2, 3, 4], "the restored shard answers without the deletion")
        cluster.start_processes("node-0")
        wait_until(lambda: list_indexes() == [0, 1, 2], "node-0 has repeated the deletion")


def test_deleted_lines_stay_deleted_after_an_empty_restart(tmp_path):
    node_flags = ["--part-interval", "10ms", "--log-retention-entries", "8", "--shutdown-delay", "0s"]
    with OperatedCluster(tmp_path / "cluster", BASE_PORT, ("--shards", 1), node_flags) as cluster:
        def get_replica(name):
            return cluster.send_request("GET", "/api/v1/shards/0", name=name).parse_json()

        cluster.wait_until_settled()
        cluster.run_command("admin", "merges", "pause")
        cluster.run_command("insert", stdin=make_lines("secret", 3))
        # These appends trim the store's log, so that an erased replica cannot follow it from the start.
        cluster.insert_lines(30)
        position = max(get_replica(name)["position"] for name in NODES)
        wait_until(lambda: (replica := get_replica("node-2"))["position"] >= position
                   and replica["pending_parts"] == 0, "node-2 holds every entry and part")
        cluster.kill_processes("node-2")
        cluster.run_command("admin", "delete", '{service="secret"}', "--yes")
        assert cluster.export_lines("secret") == []

        cluster.kill_processes("node-0", "node-1")
        cluster.erase_disks("node-0", "node-1")
        cluster.start_processes("node-0", "node-1")
        wait_until(lambda: cluster.run_command("admin", "restore-log", "--allow-data-loss",
                                               expected_exit_code=None).returncode == 0, "the shard restarts empty")
        cluster.start_processes("node-2")

        def list_kept_messages():
            paths = list(cluster.directory.glob("node-2/quarantine/*.part"))
            output = cluster.run_command("admin", "export-quarantine", *paths).stdout if paths else ""
            return {json.loads(line)["message"] for line in output.splitlines()}

        def is_recovery_complete():
            result = cluster.run_command("query", '{service="secret"}', "--all", expected_exit_code=None)
            assert not result.stdout, "a query returned the deleted lines"
            return list_kept_messages() >= set(cluster.messages)

        wait_until(is_recovery_complete, "node-2 has quarantined every other line")
        cluster.run_command("insert", stdin=make_lines("later", 1))
        assert cluster.export_lines("secret") == []


def test_scope_from_before_a_recovery_is_refused(tmp_path):
    with OperatedCluster(tmp_path / "cluster", BASE_PORT, ["--shards", 1], ["--part-interval", "10ms"]) as cluster:
        def delete_lines(**parameters):
            return cluster.send_request("POST", "/api/v1/admin/delete", name="node-2", query='{service="secret"}',
                                        **parameters)

        give_up_only_copy(cluster, {"default": 3})
        wait_until(lambda: delete_lines(dry_run="true").status == 200, "the shard answers")
        scope = delete_lines(dry_run="true").parse_json()["scope"]
        cluster.start_processes("node-0")
        wait_until(lambda: cluster.export_lines("secret"), "the block is appended")
        response = delete_lines(scope=scope)
        assert response.status == 409 and b"new dry run" in response.body
        cluster.run_command("admin", "delete", '{service="secret"}', "--yes")
        assert cluster.export_lines("secret") == []
