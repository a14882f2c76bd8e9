"""Every release must open the data of every earlier one, which stored_data/ holds as whole cluster directories.
Those since 0.2.0 also hold a backup.

To add the current release's directory: python3 tests/cluster/test_stored_data.py VERSION
Never regenerate the archive of a released version.
"""

import json
import shutil
import sys
import tarfile
import tempfile
from pathlib import Path

import pytest

from local_cluster import LocalCluster, wait_until
from operated_cluster import COORDINATORS, NODES

ARCHIVE_DIRECTORY = Path(__file__).with_name("stored_data")
ARCHIVE_WITHOUT_BACKUP = ARCHIVE_DIRECTORY / "0.1.0.tar.xz"
# The archives' configuration files and cluster maps name these ports.
BASE_PORT = 3700
SHARD_COUNT = 2
NODE_FLAGS = ["--retention", "36500d", "--merge-fan-in", "4"]
LEVELS = ["debug", "info", "warn", "error"]


def make_batch(batch_index):
    lines = []
    for index in range(batch_index * 60, (batch_index + 1) * 60):
        line = {"timestamp": f"2027-01-01T00:{index // 60:02}:{index % 60:02}.{index:09}Z",
                "service": f"service-{index % 7}", "level": LEVELS[index % 4],
                "message": f"request {index * 2654435761:016x} took {index % 97}.5 ms from 10.0.{index % 9}.1"}
        if index % 3 == 0:
            line |= {"trace_id": f"{index * 11400714819323198485:032x}", "big": 2**63 + index, "tags": ["a", index],
                     "http": {"status": 200 + index % 5, "cached": index % 2 == 0, "note": None}}
        if index % 50 == 0:
            line["message"] += " ошибка 失败" + "".join(f"\n\tat frame{depth}(File.java:{depth})" for depth in range(40))
        lines.append(line)
    return lines


def insert_batch(cluster, key, lines):
    body = "".join(json.dumps(line) + "\n" for line in lines).encode()
    response = cluster.send_request("POST", "/api/v1/insert", body, {"Idempotency-Key": key})
    assert response.status == 200, response.body
    return response.parse_json()


def query_lines(cluster, query, name="node-0", **parameters):
    response = cluster.send_request("GET", "/api/v1/query", name=name, query=query, start="2027-01-01T00:00:00Z",
                                    end="2027-01-02T00:00:00Z", limit=10000, direction="forward", **parameters)
    assert response.status == 200, response.body
    return response.parse_json()["lines"]


def check_patterns(cluster, line_count):
    """After `decolorize`, signatures come from each line's text instead of the stored templates."""
    from_templates, from_lines = (
        cluster.send_request("GET", "/api/v1/patterns", query=query, start="2027-01-01T00:00:00Z",
                             end="2027-01-01T01:00:00Z").require_success().parse_json()
        for query in ("{}", "{} | decolorize"))
    assert from_templates["patterns"] == from_lines["patterns"] and len(from_lines["patterns"]) > 1
    assert sum(pattern["count"] for pattern in from_templates["patterns"]) == line_count
    for pattern in from_templates["patterns"]:
        assert len(query_lines(cluster, "{} " + pattern["filter"])) == pattern["count"]


def list_part_levels(cluster):
    replicas = [cluster.send_request("GET", f"/api/v1/shards/{shard}").parse_json() for shard in range(SHARD_COUNT)]
    return [part["level"] for replica in replicas for part in replica["parts"]]


@pytest.mark.parametrize("archive", sorted(ARCHIVE_DIRECTORY.glob("*.tar.xz")), ids=lambda path: path.name)
def test_stored_cluster_opens_whole(archive, tmp_path):
    shutil.unpack_archive(archive, tmp_path)
    batches = json.loads((tmp_path / "batches.json").read_text())
    expected_lines = [line for lines in batches.values() for line in lines]
    with LocalCluster(tmp_path, BASE_PORT, ["--shards", str(SHARD_COUNT)], NODE_FLAGS) as cluster:
        wait_until(lambda: cluster.send_request("GET", "/api/v1/status").parse_json()["format_version"] == 5,
                   "the format version is raised")
        for node in cluster.list_processes("node"):
            lines = [line for shard in range(SHARD_COUNT)
                     for line in query_lines(cluster, "{}", node["name"], local="true", shard=shard)]
            assert sorted(lines, key=lambda line: line["timestamp"]) == expected_lines
        assert query_lines(cluster, f'{{trace_id="{expected_lines[3]["trace_id"]}"}}') == [expected_lines[3]]
        check_patterns(cluster, len(expected_lines))
        for key, lines in batches.items():
            assert insert_batch(cluster, key, lines)["deduplicated"] == len(lines)

        # Old parts must also merge with new ones.
        assert cluster.send_request("POST", "/api/v1/admin/merges/resume").status == 200
        for index in range(len(batches), 2 * len(batches)):
            insert_batch(cluster, f"batch-{index}", make_batch(index))
            expected_lines += make_batch(index)
        wait_until(lambda: len(list_part_levels(cluster)) < 16, "the parts have merged")
        assert query_lines(cluster, "{}") == expected_lines
        check_patterns(cluster, len(expected_lines))


@pytest.mark.parametrize("archive", sorted(set(ARCHIVE_DIRECTORY.glob("*.tar.xz")) - {ARCHIVE_WITHOUT_BACKUP}),
                         ids=lambda path: path.name)
def test_stored_backup_is_restored_whole(archive, tmp_path):
    shutil.unpack_archive(archive, tmp_path / "old")
    batches = json.loads((tmp_path / "old/batches.json").read_text())
    with LocalCluster(tmp_path / "new", BASE_PORT, ["--restore-from", tmp_path / "old/backup"]) as cluster:
        cluster.run_command("admin", "verify-backup", tmp_path / "old/backup")
        for key, lines in batches.items():
            assert insert_batch(cluster, key, lines)["deduplicated"] == len(lines)
        assert query_lines(cluster, "{}") == [line for lines in batches.values() for line in lines]


def test_cluster_of_format_version_1_opens_whole_after_the_loss_of_its_store(tmp_path):
    shutil.unpack_archive(ARCHIVE_WITHOUT_BACKUP, tmp_path)
    batches = json.loads((tmp_path / "batches.json").read_text())
    old_disks = tmp_path / "old-disks"
    for name in NODES:
        shutil.copytree(tmp_path / name, old_disks / name)
    with LocalCluster(tmp_path, BASE_PORT, ["--shards", str(SHARD_COUNT)], NODE_FLAGS) as cluster:
        cluster.kill_processes(*COORDINATORS, *NODES)
        cluster.erase_disks(*COORDINATORS, *NODES)
        shutil.copytree(old_disks, tmp_path, dirs_exist_ok=True)
        cluster.run_cluster_command("start", *COORDINATORS, *NODES)
        wait_until(lambda: b"format version 1" in cluster.send_request("GET", "/ready").body, "node-0 has its map")
        for response in [cluster.send_request("GET", "/api/v1/query", query="{}"),
                         cluster.send_request("POST", "/api/v1/insert", b"line\n")]:
            assert response.status == 503 and b"format version 1" in response.body
        wait_until(lambda: cluster.run_command("admin", "restore-log", expected_exit_code=None).returncode == 0,
                   "the log is restored")
        wait_until(lambda: cluster.send_request("GET", "/ready").status == 200, "node-0 is ready")
        assert query_lines(cluster, "{}") == [line for lines in batches.values() for line in lines]


def write_archive(version):
    batches = {f"batch-{index}": make_batch(index) for index in range(24)}
    with tempfile.TemporaryDirectory() as temporary_directory:
        directory = Path(temporary_directory)
        with LocalCluster(directory, BASE_PORT, ["--shards", str(SHARD_COUNT)], NODE_FLAGS) as cluster:
            for index, (key, lines) in enumerate(batches.items()):
                if index == 16:
                    wait_until(lambda: max(list_part_levels(cluster)) > 0, "a part is merged")
                    cluster.send_request("POST", "/api/v1/admin/merges/pause")
                insert_batch(cluster, key, lines)
            cluster.run_command("admin", "backup", directory / "backup")
        (directory / "batches.json").write_text(json.dumps(batches))
        # `cluster up` fills in the paths and process ids again.
        processes = [{name: value for name, value in process.items() if str(directory) not in str(value)} | {"pid": 0}
                     for process in cluster.list_processes()]
        (directory / "cluster.json").write_text(json.dumps({"processes": processes}))
        shutil.rmtree(directory / "logs")
        with tarfile.open(ARCHIVE_DIRECTORY / f"{version}.tar.xz", "x:xz") as archive:
            archive.add(directory, ".")


if __name__ == "__main__":
    write_archive(sys.argv[1])
