"""docs/backup.md: backups under load and faults, each restored into a new cluster and compared with the record."""

import re
import shutil
import subprocess
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from .batches import Batch
from .deployment import COORDINATORS, Deployment
from .local_cluster import LocalCluster
from .model_client import ModelClient
from .readers import Readers
from .record import Recorder
from .scenario import TENANTS, Environment, FaultRun, register_faults, register_scenario
from .scenarios_disks import damage_files
from .writers import Writers


def start_backup(cluster: Deployment, *flags: str) -> subprocess.Popen[bytes]:
    cluster.note_action("backup", flags)
    with cluster.open_log("backup") as log:
        return subprocess.Popen([cluster.binary, "admin", "backup", cluster.directory / "backup", *flags], stdout=log,
                                stderr=log, env=cluster.get_client_environment())


def restore_backup(environment: Environment, flags: str = "") -> LocalCluster:
    shutil.rmtree(environment.scratch_directory / "cluster", ignore_errors=True)
    return LocalCluster(environment, "", f"--nodes 4 --restore-from {environment.scratch_directory / 'backup'} {flags}")


def check_backup(run: FaultRun, start: float, process: subprocess.Popen[bytes]) -> None:
    run.recorder.expect_equal("BK1", "exit status of the backup", process.wait(150), 0)
    check_restored_cluster(run, start)


def check_restored_cluster(run: FaultRun, start: float, restore_flags: str = "") -> None:
    """The newest backup must hold what was acknowledged before `start`, and retries must complete it exactly."""
    restored = restore_backup(run.environment, restore_flags)
    end, batches = run.recorder.get_time(), [batch for batch, _ in run.workload.writers.acknowledged]
    _read_restored_cluster(run, restored, start)
    writers = Writers(Recorder(Path("/dev/null")), restored.client, restored.urls)

    def resend_batch(batch: Batch) -> bool:
        return any(writers.send_attempt(batch, url) for url in restored.urls * 5)

    with ThreadPoolExecutor(60) as executor:
        run.recorder.expect_equal("BK1", "all batches were resent", all(executor.map(resend_batch, batches)), True)
    _read_restored_cluster(run, restored, end - 0.5)
    restored.run_cluster_command("down")


def _read_restored_cluster(run: FaultRun, restored: LocalCluster, start: float) -> None:
    """Records the restored lines as exports that began at `start`."""
    readers = Readers(run.recorder, restored.client, restored.urls, run.workload.writers, 0)
    lines = readers.export_all_pages(run.generator, None, 20000, 60, "forward")
    counts = restored.query('sum by (service) (count_over_time({service=~"bulk-.*"}[1h]))').parse_json()["series"]
    run.recorder.add("export", start=start, url="backup", scope={}, lines=lines, direction="forward", is_final=False)
    run.recorder.add("export", start=start, url="backup", scope={"is_bulk": True}, is_final=False, counts=[
        [int(series["labels"]["service"].removeprefix("bulk-")), series["values"][0][1]] for series in counts])


@register_faults("BK1", shard_count=4, node_flags="--merge-fan-in 3 --part-interval 200ms")
def back_up_through_faults(run: FaultRun) -> None:
    """The first backup is killed. Each source of the second loses power, while merges replace the parts."""
    time.sleep(6)
    process = start_backup(run.cluster, "--bandwidth", "500KB")
    time.sleep(3)
    process.kill()
    process.wait()
    start, process = run.recorder.get_time(), start_backup(run.cluster, "--bandwidth", "1500KB", "--keep", "1", "--yes")
    for index in range(3):
        time.sleep(1)
        run.recorder.expect_equal("CHECKER", "exit status of the backup before a fault", process.poll(), None)
        run.cluster.cut_power(index)
        time.sleep(1)
        run.cluster.restore_power(index)
        run.cluster.wait_until_healthy()
    check_backup(run, start, process)


@register_faults("BK1", shard_count=4, node_flags="--merge-fan-in 3 --scrub-bandwidth 1")
def back_up_stale_and_damaged_replicas(run: FaultRun) -> None:
    """The command's first node is cut off with old data. Then a node has damaged parts, and the store is restored."""
    run.cluster.disconnect(0, [1, 2])
    time.sleep(6)
    start = run.recorder.get_time()
    check_backup(run, start, start_backup(run.cluster))
    run.cluster.heal_network()
    run.recover()
    damage_files(run, "node-0", "shards/*/*.part")
    start, process = run.recorder.get_time(), start_backup(run.cluster, "--bandwidth", "4MB", "--keep", "1", "--yes")
    time.sleep(1)
    run.cluster.erase_data(*COORDINATORS)
    run.cluster.start(*COORDINATORS)
    time.sleep(4)
    run.run_admin("P8b", "restore-log")
    check_backup(run, start, process)


@register_scenario
def restore_tenants_from_backup(environment: Environment) -> None:
    """Also tries each backup with one damaged object, and a location that belongs to another cluster."""
    cluster, recorder = environment.create_deployment(3, 4, "--merge-fan-in 3"), environment.recorder
    clients = environment.create_model_clients(cluster, TENANTS)
    for _ in range(3):
        for client in clients * 4:
            client.insert_batch()
        recorder.expect_equal("BK1", "exit status of the backup",
                              start_backup(cluster, "--keep", "1", "--yes").wait(), 0)
    restored, location = restore_backup(environment), str(cluster.directory / "backup")
    for client in clients:
        client.client, client.urls = restored.client, restored.urls
        client.check_all_lines("BK1")
        for request in client.requests:
            client.send_with_retries("POST", *request)
        client.insert_batch()
        client.check_all_lines("BK1")
    recorder.expect_equal("BK2", "another cluster's backup to the location succeeds", restored.run_client(
        "admin", "backup", location, "--keep", "1", "--yes").returncode == 0, False)
    restored.run_cluster_command("down")
    recorder.expect_equal("BK2", "verify-backup", cluster.run_client("admin", "verify-backup", location).returncode, 0)
    for path in [max(Path(location).glob(f"{kind}/*"), key=lambda path: path.stat().st_size)
                 for kind in ["parts", "manifests"]]:
        content = path.read_bytes()
        path.write_bytes(content[:100] + bytes([content[100] ^ 1]) + content[101:])
        for command in [["admin", "verify-backup", location], [
                "cluster", "up", "--detach", "--data-dir", f"{location}-{path.name}", "--restore-from", location]]:
            result = cluster.run_client(*command)
            recorder.expect_equal("BK2", f"{command[1]} with a damaged {path.name}: {result.stderr}",
                                  [result.returncode != 0, path.name in result.stdout + result.stderr], [True, True])
        path.write_bytes(content)


@register_scenario
def restore_nodes_late_and_twice(environment: Environment) -> None:
    """The operator forgets `restore-node`, runs it on one node, and later repeats all steps on the live cluster."""
    recorder, source = environment.recorder, LocalCluster(environment, "", "--shards 2")
    client = ModelClient(recorder, source.client, source.urls, "team-a", environment.seed)
    for _ in range(8):
        client.insert_batch()
    location = environment.scratch_directory / "backup"
    recorder.expect_equal("BK1", "the backup", source.run_client("admin", "backup", str(location)).returncode, 0)
    source.run_cluster_command("down")
    cluster = Deployment(environment.binary, environment.scratch_directory, environment.log_directory, recorder)
    cluster.configure(3, "", "--restore-from", location)
    client.client, client.urls, nodes = cluster.client, cluster.urls, ["node-0", "node-1", "node-2"]

    def restore_node(name: str) -> int:
        config = cluster.config_directory / name / "config.toml"
        config.write_text(re.sub(r"(?m)^data_dir.*", f'data_dir = "{cluster.get_data_directory(name)}"',
                                 config.read_text()))
        return cluster.run_client("cluster", "restore-node", "--config", str(config)).returncode

    cluster.start(*COORDINATORS, *nodes)
    cluster.run_cluster_command("bootstrap")
    time.sleep(8)
    recorder.expect_equal("BK2", "a query and an insert before any node is restored", [
        cluster.client.get(cluster.urls[0], "/api/v1/query", query="{}").status,
        cluster.client.send("POST", cluster.urls[0], "/api/v1/insert", b"line\n").status], [503, 503])
    for name in nodes[:2]:
        cluster.erase_data(name)
        recorder.expect_equal("BK2", f"restore-node of {name}", restore_node(name), 0)
        cluster.start(name)
    cluster.wait_until_healthy("BK2")
    for _ in range(8):
        client.insert_batch()
    client.check_all_lines("BK2")
    cluster.kill(*nodes)
    for name in nodes:
        restore_node(name)
    cluster.start(*nodes)
    cluster.run_client("cluster", "bootstrap", "--config-dir", str(cluster.config_directory))
    cluster.wait_until_healthy("BK2")
    client.check_all_lines("BK2")


@register_scenario
def restore_backup_past_its_retention(environment: Environment) -> None:
    """The restore must refuse until it is given a retention, and the new cluster must then keep to that one."""
    recorder, source = environment.recorder, LocalCluster(environment, "", "--shards 2")
    client = ModelClient(recorder, source.client, source.urls, "", environment.seed)
    location = environment.scratch_directory / "backup"
    for command in [["set-retention", "1h", "--yes"], ["set-retention", "20s", "--yes"], ["backup", str(location)]]:
        client.insert_batch()
        recorder.expect_equal("BK2", command[0], source.run_client("admin", *command).returncode, 0)
    source.run_cluster_command("down")
    time.sleep(22)
    result = source.run_client("cluster", "up", "--detach", "--data-dir", f"{location}-refused", "--restore-from",
                               str(location))
    recorder.expect_equal("BK2", f"a restore of expired lines: {result.stderr!r}",
                          [result.returncode != 0, b"--restore-retention" in result.stderr], [True, True])
    restored = restore_backup(environment, "--restore-retention 30d")
    client.client, client.urls = restored.client, restored.urls
    client.insert_batch()
    time.sleep(30)
    client.check_all_lines("BK2")
