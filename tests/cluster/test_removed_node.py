"""A machine that was given up and removed returns with the only copy of acknowledged lines."""

from local_cluster import wait_until
from operated_cluster import COORDINATORS, NODES, OperatedCluster

BASE_PORT = 13000


def test_removed_node_appends_its_lines_before_it_exits(tmp_path):
    node_flags = ["--part-interval", "10ms", "--shutdown-delay", "0s"]
    with OperatedCluster(tmp_path / "cluster", BASE_PORT, ("--shards", 1), node_flags) as cluster:
        def run_admin(*arguments):
            return cluster.run_text_command("admin", *arguments, check=False).returncode == 0

        cluster.run_cluster_command("up", "--detach", "--nodes", 4)
        wait_until(lambda: all(b"node-3" in (cluster.directory / node / "cluster_map").read_bytes() for node in NODES),
                   "every node has saved a map with node-3")
        cluster.insert_lines(1)
        cluster.wait_until_settled()
        wait_until(lambda: list(cluster.directory.glob("node-2/shards/**/*.part")), "node-2 holds the first part")
        cluster.kill_processes("node-2")
        cluster.insert_lines(20)
        cluster.kill_processes(*COORDINATORS, "node-0", "node-1")
        cluster.erase_disks(*COORDINATORS, "node-1")
        cluster.run_cluster_command("start", *COORDINATORS, "node-1", "node-2")
        wait_until(lambda: run_admin("restore-log", "--give-up", "node-0"), "the log is restored")
        cluster.run_text_command("admin", "replace-node", "node-0", "node-3")
        cluster.wait_until_settled()
        cluster.run_text_command("admin", "remove-node", "node-0")

        cluster.run_text_command("node", "--config", cluster.get_process("node-0")["config_file"], check=False)
        cluster.check_lines()
        assert not list(cluster.directory.glob("node-0/shards/*"))


def test_removed_node_names_its_quarantine_instead_of_advising_an_empty_disk(tmp_path):
    options = ("--shards", 1, "--nodes", 4)
    with OperatedCluster(tmp_path / "cluster", BASE_PORT, options, ["--shutdown-delay", "0s"]) as cluster:
        [name] = {f"node-{index}" for index in range(4)} - set(cluster.get_status()["shards"][0]["placement"])
        cluster.kill_processes(name)
        (cluster.directory / name / "quarantine").mkdir()
        (cluster.directory / name / "quarantine/1-0-1-0.part").write_bytes(b"lines")
        cluster.run_text_command("admin", "remove-node", name)
        result = cluster.run_text_command("node", "--config", cluster.get_process(name)["config_file"], check=False)
        assert result.returncode != 0
        assert "recover-quarantine" in result.stderr
        assert "empty its data directory" not in result.stderr
