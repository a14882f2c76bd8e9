"""docs/backup.md: a restored cluster has exactly the lines at its backup's positions."""

import itertools
import json
import random
import shutil
import signal
import subprocess
import threading
import time
from concurrent.futures import ThreadPoolExecutor
from contextlib import contextmanager

import pytest
from deployed_cluster import make_deployment
from local_cluster import TIMEOUT_SECONDS, wait_until
from operated_cluster import COORDINATORS, NODES, OperatedCluster
from harness.s3_server import run_s3_server
from seaweedfs import require_seaweedfs

BASE_PORT, RESTORED_BASE_PORT, LOADED_BASE_PORT, DEPLOYMENT_BASE_PORT = 8800, 8820, 8840, 8860
SHARD_OPTIONS = ["--shards", 4, "--shards-per-group", 2]
NODE_FLAGS = ["--part-interval", "100ms", "--log-retention-entries", "100000", "--retention", "45d"]
SERVICE_COUNT = 7


def make_batch(index, line_count=200):
    """Random text, so that parts have a predictable size."""
    generator = random.Random(index)
    return "\n".join(json.dumps({"service": f"service-{(index + line) % SERVICE_COUNT}", "id": f"{index}-{line}",
                                 "message": generator.randbytes(100).hex()}) for line in range(line_count)).encode()


def insert_batch(cluster, index, tenant="default"):
    headers = {"Idempotency-Key": f"batch-{index}", "X-Scope-OrgID": tenant}
    body, responses = make_batch(index), []
    wait_until(lambda: responses.append(cluster.send_request("POST", "/api/v1/insert", body, headers))
               or responses[-1].status == 200, f"batch {index} is stored")
    return responses[-1].parse_json()


def export_lines(cluster, *flags, query="{}"):
    output = cluster.run_command("query", query, "--all", "--provenance", *flags).stdout
    return sorted(map(json.loads, output.splitlines()), key=lambda line: line["id"])


def back_up(cluster, location, *flags):
    return json.loads(cluster.run_command("admin", "backup", location, "--json", *flags).stdout)


def list_backups(cluster, location):
    entries = json.loads(cluster.run_command("admin", "list-backups", location, "--json").stdout)
    return {entry["backup"]: entry["positions"] for entry in entries}


def run_failing_command(cluster, *arguments, exit_code=2, **environment):
    return cluster.run_command(*arguments, expected_exit_code=exit_code, **environment).stderr.decode()


def make_restored_cluster(source, directory, location, *options):
    cluster = OperatedCluster(directory, RESTORED_BASE_PORT, ["--restore-from", location, *options], NODE_FLAGS[:2])
    cluster.environment = source.environment.copy()
    return cluster


def fail_restore(cluster, directory, location, *options):
    error = run_failing_command(cluster, "cluster", "up", "--detach", "--data-dir", directory, "--base-port",
                                RESTORED_BASE_PORT, "--restore-from", location, *options)
    assert not list(directory.glob("*/"))
    return error


def list_stored_files(location):
    return sorted(path for path in location.glob("parts/*") if ".tmp" not in path.name)


@contextmanager
def run_background_backup(cluster, location, *flags):
    with cluster.start_command("admin", "backup", location, "--json", *flags, stdout=subprocess.PIPE,
                               stderr=subprocess.PIPE) as process:
        try:
            yield process
        finally:
            process.kill()


@pytest.fixture(scope="module")
def cluster(tmp_path_factory):
    """Its merges are paused, so its files change only with an insert."""
    with OperatedCluster(tmp_path_factory.mktemp("source"), BASE_PORT, SHARD_OPTIONS, NODE_FLAGS) as source:
        source.run_command("admin", "merges", "pause")
        for index in range(12):
            insert_batch(source, index)
        insert_batch(source, 12, tenant="other")
        yield source


@pytest.fixture(scope="module")
def s3_server(cluster, tmp_path_factory):
    with run_s3_server(require_seaweedfs(), tmp_path_factory.mktemp("s3")) as server:
        cluster.environment |= server.environment
        yield server


def read_log_entries(cluster, shard):
    return cluster.send_request("GET", f"/api/v1/shards/{shard}/log").parse_json()["entries"]


def find_last_block(cluster, shard, position):
    wait_until(lambda: len(read_log_entries(cluster, shard)) >= position, "the log has the position")
    entries = read_log_entries(cluster, shard)[:position]
    return max(entry["last_block"] for entry in entries if entry["type"] == "CreatePart")


@pytest.mark.parametrize("uses_s3", [False, True])
def test_backup_under_load_survives_its_source_and_restores_the_lines_at_its_positions(tmp_path, request, uses_s3):
    location = "s3://logs/under load" if uses_s3 else tmp_path / "backup"
    environment = request.getfixturevalue("s3_server").environment if uses_s3 else {}
    indexes, acknowledged_indexes, is_stopped = itertools.count(), [], threading.Event()

    def insert_batches():
        while not is_stopped.wait(0.05):
            insert_batch(source, index := next(indexes))
            acknowledged_indexes.append(index)

    def read_sent_bytes(name):
        return source.read_metric('wintrail_part_bytes_sent_total{purpose="backup"}', name)

    with OperatedCluster(tmp_path / "source", LOADED_BASE_PORT, SHARD_OPTIONS, NODE_FLAGS) as source:
        source.environment |= environment
        with ThreadPoolExecutor() as executor:
            writers = [executor.submit(insert_batches) for _ in range(3)]
            try:
                wait_until(lambda: len(acknowledged_indexes) >= 100, "every shard has parts")
                earlier_ids = {f"{index}-0" for index in acknowledged_indexes.copy()}
                with run_background_backup(source, location, "--bandwidth", "500kB") as process:
                    wait_until(lambda: read_sent_bytes("node-1") + read_sent_bytes("node-2") > 0, "files are sent")
                    victim = max(["node-1", "node-2"], key=read_sent_bytes)
                    source.kill_processes(victim)
                    assert process.poll() is None
                    output, errors = process.communicate(timeout=TIMEOUT_SECONDS)
                    assert process.returncode == 0 and b"backing up: " in errors, errors
                insert_batch(source, next(indexes))
            finally:
                is_stopped.set()
            for writer in writers:
                writer.result()
        backup = json.loads(output)
        last_blocks = {int(shard): find_last_block(source, shard, position)
                       for shard, position in backup["positions"].items()}
        all_lines = export_lines(source)
        # Parts of the backup were merged while it ran.
        assert any(entry["type"] == "MergeParts" and entry["first_block"] <= last_blocks[int(shard)]
                   for shard, position in backup["positions"].items()
                   for entry in read_log_entries(source, shard)[position:])
    expected_lines = [line for line in all_lines if line["_block"] <= last_blocks[line["_shard"]]]
    assert earlier_ids <= {line["id"] for line in expected_lines}
    assert backup["lines"] == len(expected_lines) < len(all_lines)
    with make_restored_cluster(source, tmp_path / "restored", location, "--nodes", 5) as restored:
        assert export_lines(restored) == expected_lines


def test_restored_cluster_keeps_routing_tenants_retention_and_batch_keys(cluster, tmp_path):
    backup = back_up(cluster, tmp_path / "backup")
    expected_lines = export_lines(cluster)
    later_positions = insert_batch(cluster, 100)["positions"]
    with make_restored_cluster(cluster, tmp_path / "restored", tmp_path / "backup", "--nodes", 4) as restored:
        status = restored.get_status()
        assert (status["health"], status["shards_per_group"], status["retention_seconds"]) == ("healthy", 2, 45 * 86400)
        assert status["cluster_id"] != backup["cluster_id"] and not status["merges_paused"]
        for service in [f"service-{index}" for index in range(SERVICE_COUNT)]:
            assert export_lines(restored, query=f'{{service="{service}"}}') == [
                line for line in expected_lines if line["service"] == service]
        assert export_lines(restored, "--tenant", "other") == export_lines(cluster, "--tenant", "other") != []
        assert [insert_batch(restored, index)["deduplicated"] for index in [3, 101]] == [200, 0]

        def request_positions(positions):
            return restored.send_request("GET", "/api/v1/query", query="{}", min_positions=",".join(
                f"{shard}:{position}" for shard, position in positions.items()))
        assert request_positions(backup["positions"]).status == 200
        assert "is invalid since" in request_positions(later_positions).parse_json()["error"]["message"]

        # The same command restarts it, and a replica rebuilds from its peers, not from the backup.
        expected_lines = export_lines(restored)
        restored.run_cluster_command("down")
        restored.erase_disks("node-1")
        restored.run_cluster_command("up", "--detach", *restored.arguments)
        restored.wait_until_settled()
        assert export_lines(restored) == expected_lines
        assert "another location" in run_failing_command(restored, "admin", "backup", tmp_path / "backup", exit_code=1)
    assert "existing" in run_failing_command(cluster, "cluster", "up", "--detach", "--data-dir", cluster.directory,
                                             "--restore-from", tmp_path / "backup")


def test_backup_that_spans_a_routing_change_restores_both_routings(tmp_path):
    location = tmp_path / "backup"
    with OperatedCluster(tmp_path / "source", LOADED_BASE_PORT, ["--shards", 2, "--shards-per-group", 1],
                         NODE_FLAGS) as source:
        for index in range(8):
            insert_batch(source, index)
        with run_background_backup(source, location, "--bandwidth", "50kB", "--concurrency", 1) as process:
            # The first image of shard 0 lacks the change and its fence, so the backup must take another.
            wait_until(lambda: list_stored_files(location), "a file of shard 0 is stored")
            process.send_signal(signal.SIGSTOP)
            source.run_command("admin", "add-shards", "--total", 4, "--shards-per-group", 2)
            for index in range(8, 12):
                insert_batch(source, index)
            process.send_signal(signal.SIGCONT)
            backup = json.loads(process.communicate(timeout=TIMEOUT_SECONDS)[0])
    assert len(backup["positions"]) == 4 and backup["lines"] == 12 * 200
    with make_restored_cluster(source, tmp_path / "restored", location) as restored:
        assert sum(insert_batch(restored, index)["deduplicated"] for index in range(12)) == backup["lines"]
        restored.run_command("admin", "add-shards", "--total", 6)
        assert [insert_batch(restored, index)["deduplicated"] for index in [0, 11, 12]] == [200, 200, 0]
        ids = [line["id"] for index in range(SERVICE_COUNT)
               for line in export_lines(restored, query=f'{{service="service-{index}"}}')]
        assert sorted(ids) == sorted(f"{index}-{line}" for index in range(13) for line in range(200))


def test_backup_is_throttled_resumable_and_incremental(cluster, tmp_path):
    with run_background_backup(cluster, tmp_path, "--bandwidth", "20kB") as process:
        wait_until(lambda: len(list_stored_files(tmp_path)) >= 4, "some files are stored")
        process.send_signal(signal.SIGKILL)
        process.wait()
    assert "no complete backup" in run_failing_command(cluster, "admin", "verify-backup", tmp_path)
    stored_bytes = sum(path.stat().st_size for path in list_stored_files(tmp_path))
    start_time = time.monotonic()
    first = back_up(cluster, tmp_path, "--bandwidth", "200kB")
    assert 0 < first["copied_bytes"] == first["bytes"] - stored_bytes < 200_000 * (time.monotonic() - start_time + 0.05)
    insert_batch(cluster, 200)
    second = back_up(cluster, tmp_path)
    assert (second["lines"], second["copied_bytes"]) == (first["lines"] + 200, second["bytes"] - first["bytes"])
    assert list_backups(cluster, tmp_path) == {1: first["positions"], 2: second["positions"]}


def test_keep_asks_and_then_removes_only_what_no_kept_backup_needs(tmp_path):
    location = tmp_path / "backup"
    with OperatedCluster(tmp_path / "source", LOADED_BASE_PORT, ["--shards", 1], NODE_FLAGS) as source:
        source.run_command("admin", "merges", "pause")
        for index in range(20):
            insert_batch(source, index)
        first = back_up(source, location)
        source.run_command("admin", "merges", "resume")
        wait_until(lambda: source.get_status()["shards"][0]["part_count"] < 20, "parts are merged")
        insert_batch(source, 20)
        (location / "parts/notes.txt").write_text("not from wintrail")
        back_up(source, location, "--keep", 2)
        with make_restored_cluster(source, tmp_path / "restored", location, "--restore-backup", 1,
                                   "--restore-retention", "90d") as restored:
            assert restored.get_status()["retention_seconds"] == 90 * 86400
            assert len(export_lines(restored)) == first["lines"] == 4000
        assert "removes 2 older backups" in run_failing_command(source, "admin", "backup", location, "--keep", 1)
        source.run_command("admin", "verify-backup", location, "--backup", 1)
        last = back_up(source, location, "--keep", 1, "--yes")
        (location / "parts/notes.txt").unlink()
        assert sum(path.stat().st_size for path in location.glob("parts/*")) == last["bytes"]
        assert "Backup 4 is intact" in source.run_text_command("admin", "verify-backup", location).stdout
        assert "no backup 3" in run_failing_command(source, "admin", "verify-backup", location, "--backup", 3)


def test_backup_that_another_overtakes_is_discarded(cluster, tmp_path):
    with run_background_backup(cluster, tmp_path, "--bandwidth", "100kB") as process:
        wait_until(lambda: list_stored_files(tmp_path), "a file is stored")
        process.send_signal(signal.SIGSTOP)
        back_up(cluster, tmp_path)
        process.send_signal(signal.SIGCONT)
        assert b"another backup" in process.communicate(timeout=TIMEOUT_SECONDS)[1] and process.returncode == 1
    assert len(list(tmp_path.glob("manifests/*"))) == 1


def flip_last_bit(path):
    contents = path.read_bytes()
    path.write_bytes(contents[:-1] + bytes([contents[-1] ^ 1]))


@pytest.mark.parametrize("damage_file, problem", [(lambda path: path.unlink(), "is missing"),
                                                  (flip_last_bit, "is damaged"),
                                                  (lambda path: path.write_bytes(b"short"), "is damaged")])
def test_missing_or_damaged_file_is_named_and_the_next_backup_replaces_it(cluster, tmp_path, damage_file, problem):
    location = tmp_path / "backup"
    back_up(cluster, location)
    path = list_stored_files(location)[3]
    byte_count = path.stat().st_size
    damage_file(path)
    assert f"{path} {problem}" in run_failing_command(cluster, "admin", "verify-backup", location)
    assert f"{path} {problem}" in fail_restore(cluster, tmp_path / "restored", location)
    assert back_up(cluster, location, "--verify")["copied_bytes"] == byte_count
    cluster.run_command("admin", "verify-backup", location, "--backup", 1)


def test_local_restore_refuses_a_data_dir_that_the_node_would_not_use(cluster, tmp_path):
    location, directory = tmp_path / "backup", tmp_path / "restored"
    back_up(cluster, location)
    assert "data_dir" in fail_restore(cluster, directory, location, "--set", f"node-1.data_dir={tmp_path}/other")
    assert not (tmp_path / "other").exists()
    assignment = f"node-1.data_dir={directory}/node-1/"
    with make_restored_cluster(cluster, directory, location, "--set", assignment) as restored:
        assert export_lines(restored) == export_lines(cluster)


def test_damaged_manifest_is_never_replaced_by_an_older_one(cluster, tmp_path):
    location = tmp_path / "backup"
    for _ in range(2):
        back_up(cluster, location)
    flip_last_bit(path := max(location.glob("manifests/*")))
    assert f"{path} is unusable" in fail_restore(cluster, tmp_path / "restored", location)
    assert f"{path} is unusable" in run_failing_command(cluster, "admin", "list-backups", location)


def test_damaged_copy_on_a_replica_never_reaches_the_backup(cluster, tmp_path):
    status = cluster.get_status()
    shard = next(shard for shard in status["shards"] if shard["rows"])
    first_source = shard["placement"][1]
    flip_last_bit(min((cluster.directory / first_source / "shards" / str(shard["shard"])).glob("*.part")))
    back_up(cluster, tmp_path)
    cluster.run_command("admin", "verify-backup", tmp_path)
    wait_until(lambda: cluster.read_metric("wintrail_corrupt_parts_total", first_source) == 1, "the replica notices")
    cluster.wait_until_settled()


def test_restore_on_real_machines_and_backup_of_a_secured_cluster(cluster, tmp_path):
    back_up(cluster, tmp_path / "backup")
    with make_deployment(tmp_path / "deployment", DEPLOYMENT_BASE_PORT) as deployment:
        def restore_node(name, **options):
            return deployment.run_text_command("cluster", "restore-node", "--config", deployment.config_directory / name
                                               / "config.toml", "--restore-from", tmp_path / "mounted", **options)

        assert "restore-node" in deployment.initialize("--restore-from", tmp_path / "backup")
        shutil.copytree(tmp_path / "backup", tmp_path / "mounted")
        # The first attempt fails at a late file, and the second copies only the rest.
        path = list_stored_files(tmp_path / "mounted")[-1]
        flip_last_bit(path)
        assert "is damaged" in restore_node("node-0", check=False).stderr
        flip_last_bit(path)
        assert len({restore_node(name).stdout.split(";")[1] for name in ["node-0", "node-0", "node-1"]}) == 3
        # node-2 is left to rebuild from its peers.
        deployment.start_processes(*COORDINATORS, *NODES)
        deployment.run_cluster_command("bootstrap")
        deployment.wait_until_settled()
        assert export_lines(deployment) == export_lines(cluster)
        assert "in use" in restore_node("node-0", check=False).stderr

        run_failing_command(deployment, "admin", "backup", tmp_path / "second", exit_code=4,
                            WINTRAIL_TOKEN=deployment.read_token("query"))
        assert back_up(deployment, tmp_path / "second")["lines"] == back_up(cluster, tmp_path / "backup")["lines"]


def restore_nodes(deployment, *names):
    for name in names:
        config_file = deployment.config_directory / name / "config.toml"
        deployment.run_command("cluster", "restore-node", "--config", config_file)


@pytest.mark.parametrize("lost_disk_count", [2, 3])
def test_bootstrap_is_repeated_if_the_store_is_lost_before_any_node_starts(cluster, tmp_path, lost_disk_count):
    back_up(cluster, tmp_path / "backup")
    with make_deployment(tmp_path / "deployment", DEPLOYMENT_BASE_PORT) as deployment:
        def repeat_bootstrap():
            return deployment.run_cluster_command("bootstrap", "--repeat", check=False)

        deployment.initialize("--restore-from", tmp_path / "backup")
        restore_nodes(deployment, *NODES)
        deployment.start_processes(*COORDINATORS)
        deployment.run_cluster_command("bootstrap")
        deployment.kill_processes(*COORDINATORS)
        for name in COORDINATORS[:lost_disk_count]:
            shutil.rmtree(deployment.directory / "data" / name)
        deployment.start_processes(*COORDINATORS, "node-0", "node-1")
        wait_until(lambda: "node-2 does not answer" in repeat_bootstrap().stderr, "an absent node prevents it")
        deployment.start_processes("node-2")
        assert "--repeat" in deployment.run_cluster_command("bootstrap", check=False).stderr
        wait_until(lambda: repeat_bootstrap().returncode == 0, "the bootstrap is repeated")
        deployment.wait_until_settled()
        assert export_lines(deployment) == export_lines(cluster)
        assert "node-0 may have a cluster map" in repeat_bootstrap().stderr


def test_cluster_of_a_repeated_bootstrap_does_not_prune_the_lost_clusters_backups(tmp_path):
    location = tmp_path / "backup"
    with make_deployment(tmp_path / "deployment", DEPLOYMENT_BASE_PORT) as deployment:
        deployment.initialize()
        deployment.start_processes(*COORDINATORS, *NODES)
        deployment.run_cluster_command("bootstrap")
        deployment.wait_until_settled()
        deployment.insert_lines(1)
        back_up(deployment, location)
        manifest_paths = list(location.glob("manifests/*"))
        deployment.kill_processes(*COORDINATORS, *NODES)
        shutil.rmtree(deployment.directory / "data")
        deployment.start_processes(*COORDINATORS, *NODES)
        wait_until(lambda: deployment.run_cluster_command("bootstrap", "--repeat", check=False).returncode == 0,
                   "the bootstrap is repeated")
        deployment.wait_until_settled()
        result = deployment.run_command("admin", "backup", location, "--keep", 1, "--yes", expected_exit_code=None)
        assert list(location.glob("manifests/*")) == manifest_paths
        assert result.returncode != 0 and b"bootstrap --repeat" in result.stderr
        for _ in range(2):
            back_up(deployment, tmp_path / "other")


def test_status_and_restore_log_advise_restore_node_if_it_never_ran(cluster, tmp_path):
    back_up(cluster, tmp_path / "backup")
    with make_deployment(tmp_path / "deployment", DEPLOYMENT_BASE_PORT) as deployment:
        deployment.initialize("--restore-from", tmp_path / "backup")
        deployment.start_processes(*COORDINATORS, *NODES)
        deployment.run_cluster_command("bootstrap")
        wait_until(lambda: "restore-node" in json.dumps(deployment.get_status()), "the status advises restore-node")
        assert b"restore-node" in deployment.run_command("admin", "restore-log", expected_exit_code=None).stderr
        deployment.kill_processes(*NODES)
        restore_nodes(deployment, *NODES)
        deployment.start_processes(*NODES)
        deployment.wait_until_settled()
        assert export_lines(deployment) == export_lines(cluster)


def test_s3_listing_has_several_pages_and_errors_name_their_cause(cluster, s3_server, tmp_path):
    # Foreign objects that sort before the backup's, and fill the first page.
    assert s3_server.send_request("PUT", "/logs/a%2Bb/c/parts/0-[1-1100]", "x")
    location = "s3://logs/a+b/c/"
    first = back_up(cluster, location)
    assert first["copied_bytes"] == first["bytes"]
    assert back_up(cluster, location, "--keep", 1, "--yes")["copied_bytes"] == 0
    assert list_backups(cluster, location) == {2: first["positions"]}

    back_up(cluster, tmp_path / "names")
    missing_name, damaged_name = [path.name for path in list_stored_files(tmp_path / "names")[:2]]
    assert s3_server.send_request("DELETE", f"/logs/a%2Bb/c/parts/{missing_name}")
    assert s3_server.send_request("PUT", f"/logs/a%2Bb/c/parts/{damaged_name}", "other bytes")
    for error in [run_failing_command(cluster, "admin", "verify-backup", location),
                  fail_restore(cluster, tmp_path / "restored", location)]:
        assert f"{location}parts/{missing_name} is missing" in error and f"{damaged_name} is damaged" in error

    assert "SignatureDoesNotMatch" in run_failing_command(cluster, "admin", "backup", location, exit_code=4,
                                                          AWS_SECRET_ACCESS_KEY="wrong")
    assert "AWS_ACCESS_KEY_ID" in run_failing_command(cluster, "admin", "backup", location, AWS_ACCESS_KEY_ID="")
    assert "NoSuchBucket" in run_failing_command(cluster, "admin", "list-backups", "s3://absent")
    assert "s3://BUCKET" in run_failing_command(cluster, "admin", "backup", "ftp://logs")


def test_selector_asks_only_its_shards_after_a_restore(cluster, tmp_path):
    def list_read_shards(queried_cluster, query):
        response = queried_cluster.send_request("GET", "/api/v1/query", query=query)
        return set(response.require_success().parse_json()["positions"])

    expected = list_read_shards(cluster, '{service="api"}')
    assert expected < list_read_shards(cluster, "{}")
    cluster.run_command("admin", "backup", tmp_path / "backup")
    with make_restored_cluster(cluster, tmp_path / "restored", tmp_path / "backup") as restored:
        assert list_read_shards(restored, '{service="api"}') == expected


def test_line_counts_leave_out_alias_rows(tmp_path):
    with OperatedCluster(tmp_path / "source", LOADED_BASE_PORT, SHARD_OPTIONS, NODE_FLAGS) as source:
        source.run_command("admin", "merges", "pause")
        for index in range(40):
            line = {"service": "stored", "service_name": f"alias-{index}", "message": f"line-{index}"}
            assert source.send_request("POST", "/api/v1/insert", json.dumps(line)).status == 200

        def sum_shards(field):
            return sum(shard[field] for shard in source.get_status()["shards"])

        assert back_up(source, tmp_path / "backup")["lines"] == 40
        part_count = sum_shards("part_count")
        source.run_command("admin", "merges", "resume")
        wait_until(lambda: sum_shards("part_count") < part_count - 5, "parts are merged")
        assert back_up(source, tmp_path / "backup")["lines"] == 40
        wait_until(lambda: sum_shards("rows") == 40, "the status counts only lines")


def test_selector_finds_an_aliased_line_that_arrived_during_the_backup(cluster, tmp_path):
    location = tmp_path / "backup"
    with run_background_backup(cluster, location, "--concurrency", 1, "--bandwidth", "100kB") as process:
        wait_until(lambda: list_stored_files(location), "the first shard has its image")
        process.send_signal(signal.SIGSTOP)
        for index in range(20):
            line = {"service": f"stored-{index}", "service_name": f"alias-{index}", "message": f"alias-{index}"}
            assert cluster.send_request("POST", "/api/v1/insert", json.dumps(line)).status == 200
        process.send_signal(signal.SIGCONT)
        assert process.wait(TIMEOUT_SECONDS) == 0
    with make_restored_cluster(cluster, tmp_path / "restored", location) as restored:
        aliases = restored.run_command("query", '{} |= "alias-"', "-o", "raw").stdout.decode().split()
        assert aliases
        for alias in aliases:
            result = restored.run_command("query", f'{{service_name="{alias}"}}', "-o", "raw")
            assert result.stdout.decode().split() == [alias]
