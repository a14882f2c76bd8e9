"""Operators' mistakes: a cloned machine, the wrong disk, needless flags, and a rollback to an earlier setting."""

import shutil
import subprocess
import time

from harness import Machine, poll_until

from .deployment import COORDINATORS
from .scenario import Environment, FaultRun, register_faults, register_scenario


def _run_second_instance(run: FaultRun, has_disk_copy: bool) -> None:
    """The steps for a change of node-0's address, except that the old process keeps running."""
    cluster = run.cluster
    machine, config = Machine(3, cluster.directory), cluster.config_directory / "node-0/config.toml"
    original = config.read_text()
    config.write_text("".join(line if line.startswith("store_endpoints") else line.replace(
        cluster.machines[0].address, machine.address) for line in original.splitlines(keepends=True)))
    cluster.run_cluster_command("refresh-credentials")
    second_config = shutil.copytree(config.parent, cluster.directory / "second-config") / "config.toml"
    config.write_text(original)
    cluster.run_cluster_command("refresh-credentials")
    if has_disk_copy:
        cluster.save_data("node-0")
        shutil.copytree(cluster.directory / "saved-node-0", machine.disk / "node-0")
    with cluster.open_log("second-node-0") as log:
        process = subprocess.Popen([*machine.command_prefix, cluster.binary, "node", "--config", second_config,
                                    "--data-dir", machine.disk / "node-0", *cluster.node_flags], stderr=log)
    cluster.urls.append(f"https://{machine.address}:3100")
    time.sleep(8)
    # Each instance of node-0 now reaches a different peer. All of them reach the store.
    for first, second in [(1, 2), (2, 1)]:
        addresses = f"{machine.address},{cluster.machines[second].address}"
        for member in [cluster.machines[0], cluster.machines[first]]:
            member.drop_packets([f"ip saddr {{{addresses}}} tcp {port} 3200" for port in ["dport", "sport"]], [])
        time.sleep(10)
        cluster.heal_network()
    cluster.urls.pop()
    process.kill()
    process.wait()
    cluster.kill("node-0")
    cluster.start("node-0")


@register_faults("OP31")
def start_clone_of_running_node(run: FaultRun) -> None:
    _run_second_instance(run, has_disk_copy=True)


@register_faults("OP31")
def start_running_node_again_elsewhere(run: FaultRun) -> None:
    _run_second_instance(run, has_disk_copy=False)


@register_faults("OP31", node_flags="--merge-fan-in 6 --log-retention-entries 30")
def copy_and_delete_shard_directories(run: FaultRun) -> None:
    """A stopped node gets an old copy of a peer's shards. A running one loses its files, as to a clean-up script."""
    cluster = run.cluster
    cluster.save_data("node-1")
    time.sleep(4)
    cluster.kill("node-0")
    shutil.rmtree(cluster.get_data_directory("node-0") / "shards")
    shutil.copytree(cluster.directory / "saved-node-1/shards", cluster.get_data_directory("node-0") / "shards")
    cluster.start("node-0")
    run.recover()
    for pattern in ["shards/*/log", "shards/*"]:
        for path in cluster.get_data_directory("node-2").glob(pattern):
            subprocess.run(["rm", "-rf", path], stderr=subprocess.DEVNULL)
        time.sleep(6)
        cluster.cut_power(0, 1, 2)
        cluster.restore_power(0, 1, 2)
        run.recover()


@register_faults("OP31")
def restore_with_needless_flags(run: FaultRun) -> None:
    """The flags excuse a replica that is absent. With all of them present, they must cost nothing."""
    for flags in ["--give-up node-1", "--allow-data-loss", "--give-up node-1 --give-up node-2 --allow-data-loss"]:
        run.cluster.run_client("admin", "restore-log", *flags.split())
        run.cluster.save_data("node-0")
        time.sleep(3)
        run.cluster.roll_back_data("node-0")
        run.cluster.erase_data(*COORDINATORS)
        run.cluster.start(*COORDINATORS, "node-0")
        time.sleep(5)
        run.run_admin("OP31", "restore-log", *flags.split())
        run.recover()


@register_faults("OP31")
def give_up_isolated_machine(run: FaultRun) -> None:
    """The machine that is given up still runs, and clients still reach it."""
    for index in [0, 2]:
        run.cluster.disconnect(index, [0, 1, 2])
        time.sleep(2)
        run.cluster.erase_data(*COORDINATORS)
        run.cluster.start(*COORDINATORS)
        time.sleep(5)
        run.cluster.note_action("give_up", index)
        response = run.cluster.create_client().post_command(run.cluster.get_url(1),
                                                            f"restore-log?give_up=node-{index}", timeout=60)
        run.recorder.expect_equal("OP31", f"restore-log: {response.body[:300]!r}", response.status, 200)
        time.sleep(6)
        run.cluster.heal_network()
        run.recover()


@register_scenario
def roll_back_to_short_retention(environment: Environment) -> None:
    """The store, a lagging node and an old disk all hold a retention that the operator has since lengthened."""
    cluster, recorder = environment.create_deployment(3, 2, "--retention 10s"), environment.recorder
    client, = environment.create_model_clients(cluster, [""])
    poll_until(lambda: cluster.get_status().get("retention_seconds") == 10, 30)
    cluster.save_data(*COORDINATORS, "node-0")
    cluster.kill("node-1")
    recorder.expect_equal("OP13", "set-retention", cluster.run_client("admin", "set-retention", "30d").returncode, 0)
    for _ in range(8):
        client.run_round()
    cluster.cut_power(0, 1, 2)
    cluster.roll_back_data(*COORDINATORS, "node-0")
    cluster.restore_power(0, 1, 2)
    time.sleep(20)
    recorder.expect_equal("OP13", "restore-log", cluster.run_client("admin", "restore-log").returncode, 0)
    cluster.wait_until_healthy()
    time.sleep(20)
    recorder.expect_equal("OP13", "the retention", cluster.get_status()["retention_seconds"], 30 * 86400)
    client.check_all_lines("OP13")


@register_scenario
def roll_back_retention_of_idle_cluster(environment: Environment) -> None:
    """No log changes between the snapshot and the rollback, so only the cluster map shows the rollback."""
    cluster, recorder = environment.create_deployment(3, 2, "--retention 40s"), environment.recorder
    client, = environment.create_model_clients(cluster, [""])
    poll_until(lambda: cluster.get_status().get("retention_seconds") == 40, 30)
    for _ in range(5):
        client.insert_batch()
    time.sleep(2)
    cluster.save_data(*COORDINATORS, "node-0")
    cluster.kill("node-1")
    recorder.expect_equal("OP13", "set-retention", cluster.run_client("admin", "set-retention", "30d").returncode, 0)
    time.sleep(2)
    cluster.cut_power(0, 1, 2)
    cluster.roll_back_data(*COORDINATORS, "node-0")
    cluster.restore_power(0, 1, 2)
    time.sleep(55)
    recorder.expect_equal("OP13", "restore-log", cluster.run_client("admin", "restore-log").returncode, 0)
    cluster.wait_until_healthy()
    recorder.expect_equal("OP13", "the retention", cluster.get_status()["retention_seconds"], 30 * 86400)
    client.check_all_lines("OP13")


@register_scenario
def return_given_up_machine_with_only_copy(environment: Environment) -> None:
    """Acknowledged lines are only on the given-up machine. Clients resend some of them before it returns."""
    cluster, recorder = environment.create_deployment(3, 2, "--merge-fan-in 3"), environment.recorder
    clients = environment.create_model_clients(cluster, ["", "team-a"])
    for index in range(10):
        if index == 3:
            cluster.save_data("node-0")
            cluster.kill("node-1")
        for client in clients:
            client.run_round()
    cluster.cut_power(0, 1, 2)
    cluster.roll_back_data("node-0")
    cluster.erase_data(*COORDINATORS)
    cluster.restore_power(0, 1)
    time.sleep(5)
    result = cluster.run_client("admin", "restore-log", "--give-up", "node-2")
    recorder.expect_equal("OP32", f"restore-log: {result.stderr}", result.returncode, 0)
    for client in clients:
        client.urls.pop()
        for request in client.requests[-3:]:
            client.send_with_retries("POST", *request)
        client.insert_batch()
    cluster.restore_power(2)
    time.sleep(0.5)
    cluster.cut_power(2)
    cluster.restore_power(2)
    cluster.wait_until_healthy()
    time.sleep(10)
    # Each block holds one batch, so either all of its keys are known or none is.
    recorder.expect_equal("OP32", "quarantined blocks",
                          [node["quarantined_blocks"] for node in cluster.get_status()["nodes"]], [0] * 3)
    for client in clients:
        client.check_all_lines("OP32")
