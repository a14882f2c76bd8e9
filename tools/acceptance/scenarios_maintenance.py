"""docs/operations.md under load: a faulty link, a coordinator at a new address, and new credentials."""

import shutil
import signal
import subprocess
import time

from harness import poll_until, run_command

from .client import Client
from .deployment import COORDINATORS, Deployment
from .scenario import Environment, FaultRun, register_faults, register_scenario


def _restart_in_turn(run: FaultRun, *names: str) -> None:
    for name in names:
        run.cluster.terminate(name)
        run.cluster.start(name)
        run.recover()


@register_faults("OP21", machine_count=5, node_flags="--merge-fan-in 6 --repair-after 4s")
def hold_back_repair_of_link(run: FaultRun) -> None:
    """The node that keeps the time cannot reach node-4, but all others can."""
    def get_placements() -> list[list[str]]:
        return [sorted(shard["placement"]) for shard in run.cluster.get_status()["shards"]]

    initial = get_placements()
    run.cluster.disconnect(4, [0])
    time.sleep(20)
    run.recorder.expect_equal("OP21", "placement while one link is down", get_placements(), initial)
    run.cluster.heal_network()


@register_faults("OP22", machine_count=4)
def replace_coordinator(run: FaultRun) -> None:
    cluster, name = run.cluster, "coordinator-2"
    old_config = shutil.copytree(cluster.config_directory / name, cluster.directory / "old-config") / "config.toml"
    old_command = [*cluster.machines[2].command_prefix, cluster.binary, "coordinator", "--config", old_config,
                   "--data-dir", cluster.get_data_directory(name)]
    with run.expect_service("a coordinator moves"):
        cluster.kill(name)
        time.sleep(3)
        cluster.run_cluster_command("replace-coordinator", name, "--host", cluster.machines[3].address)
        cluster.moved_machines[name] = cluster.machines[3]
        cluster.start(name)
        cluster.wait_until_healthy("OP22")
    _restart_in_turn(run, "coordinator-0", "coordinator-1", *[f"node-{index}" for index in range(4)])
    with run.expect_service("the old machine comes back, and another coordinator dies"):
        old_process = subprocess.Popen(old_command, stderr=subprocess.DEVNULL)
        time.sleep(15)
        run.recorder.expect_equal("OP22", "addresses of the members", sorted(
            member["peerURLs"][0] for member in cluster.run_etcdctl(0, "member", "list")["members"]),
            [f"https://{cluster.machines[index].address}:3380" for index in [0, 1, 3]])
        cluster.kill("coordinator-0")
        time.sleep(5)
    old_process.terminate()
    cluster.start("coordinator-0")
    run.recover()


def _refresh_credentials(cluster: Deployment) -> None:
    cluster.run_cluster_command("refresh-credentials")


@register_faults("OP23")
def refresh_credentials(run: FaultRun) -> None:
    cluster, nodes = run.cluster, ["node-0", "node-1", "node-2"]
    old_token, new_token = cluster.read_token("query"), "a-new-secret-of-sufficient-length"
    certificates = {path: path.read_bytes() for path in cluster.config_directory.glob("*/certificate.pem")}
    tokens = cluster.config_directory / "tokens.toml"
    tokens.write_text(tokens.read_text().replace(old_token, new_token))
    with run.expect_service("new tokens"):
        _refresh_credentials(cluster)
        cluster.send_signal(signal.SIGHUP, *nodes)
        time.sleep(2)
    run.recorder.expect_equal("OP23", "renewed certificates",
                              sum(path.read_bytes() != content for path, content in certificates.items()), 6)
    run.recorder.expect_equal("OP23", "the old and the new token at each node", [
        Client(cluster.config_directory / "ca.pem", token).get(url, "/api/v1/status").status
        for token in [old_token, new_token] for url in cluster.urls], [401] * 3 + [200] * 3)
    _restart_in_turn(run, *COORDINATORS, *nodes)


@register_scenario
def replace_certificate_authority(environment: Environment) -> None:
    """The manual's steps after a key has leaked."""
    cluster, recorder = environment.create_deployment(3, 2), environment.recorder
    cluster.client.send("POST", cluster.urls[0], "/api/v1/insert", b"line\n")
    leaked = shutil.copytree(cluster.config_directory / "node-0", cluster.directory / "leaked")
    run_command(cluster.binary, "cluster", "init", "--config-dir", cluster.directory / "other", "--hosts",
                ",".join(machine.address for machine in cluster.machines))
    for name in ["ca.pem", "ca-key.pem"]:
        shutil.copy(cluster.directory / "other" / name, cluster.config_directory)
    _refresh_credentials(cluster)
    cluster.kill(*cluster.get_names(0, 1, 2))
    cluster.start(*cluster.get_names(0, 1, 2))
    cluster.client = cluster.create_client()
    cluster.wait_until_healthy("OP23")
    recorder.expect_at_most("OP23", "seconds until the line is read", poll_until(
        lambda: cluster.run_client("query", "{}", "--output", "raw").stdout == "line\n", 10), 10)
    recorder.expect_equal("OP23", "the store accepts the new key and the leaked one", [subprocess.run(
        ["curl", "--silent", "--fail", "--noproxy", "*", "--cacert", cluster.config_directory / "ca.pem", "--cert",
         directory / "certificate.pem", "--key", directory / "key.pem",
         f"https://{cluster.machines[0].address}:3379/version"], capture_output=True).returncode == 0
        for directory in [cluster.config_directory / "node-0", leaked]], [True, False])
