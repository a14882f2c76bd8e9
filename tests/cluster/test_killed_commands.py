"""A command is killed before each of its steps and repeated, and must give the result of an uninterrupted run.

tests/simulation/interrupted_command_test.cpp has the commands whose steps are in the server.
"""

import itertools
import json
import re
import shutil
import signal
import subprocess
import tomllib

import pytest
from deployed_cluster import HOSTS, make_deployment
from local_cluster import DrivenCluster, make_lines, wait_until
from operated_cluster import COORDINATORS, NODES, OperatedCluster
from test_quarantine_recovery import give_up_node_0, return_node_0

BASE_PORT, OTHER_BASE_PORT, DEPLOYMENT_BASE_PORT = 15200, 15220, 15240
NODE_FLAGS = ["--part-interval", "10ms", "--shutdown-delay", "0s"]
# A step is a change of a directory, and after FIRST_SEND_STEP steps also a write to a socket. A killed process loses no
# unsynced bytes, so the syncs are skipped for speed.
LIBRARY_SOURCE = r"""
#define _GNU_SOURCE
#include <dlfcn.h>
#include <stdlib.h>

int raise(int);  // <signal.h> would declare the replaced functions with their own types.

static int step_count;

static int is_send_counted(void) { return getenv("FIRST_SEND_STEP") && step_count >= atoi(getenv("FIRST_SEND_STEP")); }

#define COUNT_CALLS(name, condition) \
  long name(long a, long b, long c, long d, long e, long f) { \
    if ((condition) && __atomic_add_fetch(&step_count, 1, __ATOMIC_SEQ_CST) == atoi(getenv("KILL_STEP"))) \
      raise(9); \
    return ((long (*)(long, long, long, long, long, long))dlsym(RTLD_NEXT, #name))(a, b, c, d, e, f); \
  }

COUNT_CALLS(rename, 1)
COUNT_CALLS(link, 1)
COUNT_CALLS(mkdir, 1)
COUNT_CALLS(remove, 1)
COUNT_CALLS(unlink, 1)
COUNT_CALLS(unlinkat, 1)
COUNT_CALLS(send, is_send_counted())
COUNT_CALLS(sendmsg, is_send_counted())

int fsync(int descriptor) { return 0; }
int fdatasync(int descriptor) { return 0; }
"""


@pytest.fixture(scope="module")
def run_until_step(tmp_path_factory):
    """Yields a function that returns True if the command was killed. Step 0 is never reached."""
    library = tmp_path_factory.mktemp("library") / "kill.so"
    subprocess.run(["clang-19", "-shared", "-fPIC", "-w", "-o", library, "-x", "c", "-"], input=LIBRARY_SOURCE,
                   text=True, check=True)

    def run_command(cluster: DrivenCluster, step, *arguments, **environment):
        result = cluster.run_command(*arguments, expected_exit_code=None, LD_PRELOAD=str(library), KILL_STEP=str(step),
                                     ASAN_OPTIONS="verify_asan_link_order=0", **environment)
        assert result.returncode in (0, -signal.SIGKILL), (step, result.stderr)
        return result.returncode != 0

    return run_command


@pytest.fixture(scope="module")
def cluster(tmp_path_factory):
    with OperatedCluster(tmp_path_factory.mktemp("source") / "cluster", BASE_PORT, ["--shards", 1],
                         NODE_FLAGS) as source:
        source.run_command("admin", "merges", "pause")
        source.insert_lines(2)
        source.run_command("admin", "backup", source.directory.parent / "backup")
        yield source


def list_files(directory):
    return sorted(str(path.relative_to(directory)) for path in directory.rglob("*") if path.is_file())


def compare_with_uninterrupted_run(run_command, directory, describe_result):
    """`run_command(step)` changes only `directory`, which is reset for each step."""
    saved_directory = shutil.copytree(directory, directory.with_name("saved"))
    run_command(0)
    expected = describe_result()
    for step in itertools.count(1):
        shutil.rmtree(directory)
        shutil.copytree(saved_directory, directory)
        if not run_command(step):
            assert step > 3
            return
        run_command(0)
        assert describe_result() == expected, f"killed before step {step}"


def repeat_until_complete(run_command):
    """For a command whose cluster cannot be reset: each repetition gets one step further than the one before."""
    assert next(step for step in itertools.count(1) if not run_command(step)) > 2


def describe_configuration(directory):
    """Leaves out what is random or counts the runs."""
    settings = {str(path.relative_to(directory)): tomllib.loads(path.read_text()) | {"cluster_id": 0, "generation": 0}
                for path in [directory / "cluster.toml", *directory.glob("*/config.toml")]}
    return list_files(directory), settings


@pytest.mark.parametrize("arguments", [
    ["init", "--hosts", ",".join(HOSTS), "--store-endpoints", "http://127.0.0.1:1"],
    ["add-node", "--hosts", "127.0.0.4"],
    ["replace-coordinator", "coordinator-2", "--host", "127.0.0.4"],
    ["refresh-credentials"]], ids=lambda arguments: arguments[0])
def test_configuration_command(run_until_step, tmp_path, arguments):
    with make_deployment(tmp_path / "deployment", DEPLOYMENT_BASE_PORT) as deployment:
        if arguments[0] != "init":
            deployment.initialize()
        compare_with_uninterrupted_run(
            lambda step: run_until_step(deployment, step, "cluster", *arguments, "--config-dir",
                                        deployment.config_directory),
            deployment.directory, lambda: describe_configuration(deployment.config_directory))


def test_added_node_keeps_no_setting_of_an_interrupted_addition(run_until_step, tmp_path):
    with make_deployment(tmp_path, DEPLOYMENT_BASE_PORT) as deployment:
        deployment.initialize()
        arguments = ["cluster", "add-node", "--config-dir", deployment.config_directory, "--hosts", "127.0.0.4"]
        config_file = deployment.config_directory / "node-3/config.toml"
        assert run_until_step(deployment, 4, *arguments, "--gateway-only") and "gateway_only" in config_file.read_text()
        deployment.run_command(*arguments)
        assert "gateway_only" not in config_file.read_text()


def test_coordinator_is_not_moved_to_the_address_of_another(tmp_path):
    with make_deployment(tmp_path, DEPLOYMENT_BASE_PORT) as deployment:
        deployment.initialize()
        result = deployment.run_cluster_command("replace-coordinator", "coordinator-2", "--host", HOSTS[0],
                                                *deployment.store_port_flags, check=False)
        assert "coordinator-0 already uses" in result.stderr


def test_backup(run_until_step, cluster, tmp_path):
    location = shutil.copytree(cluster.directory.parent / "backup", tmp_path / "backup")
    cluster.insert_lines(1)

    def describe_backups():
        cluster.run_command("admin", "verify-backup", location)
        entries = json.loads(cluster.run_command("admin", "list-backups", location, "--json").stdout)
        return [entry["lines"] for entry in entries], len(list_files(location / "parts"))

    compare_with_uninterrupted_run(
        lambda step: run_until_step(cluster, step, "admin", "backup", location, "--keep", 1, "--yes"),
        location, describe_backups)


def initialize_tiered_restore(cluster, deployment):
    (deployment.directory / "tier").mkdir()
    wait_until(lambda: cluster.run_command("query", "{}", "--end", "2s").stdout.count(b"\n") >= 20, "the lines are due")
    deployment.initialize("--restore-from", cluster.directory.parent / "backup", "--restore-tiering",
                          f"file://{deployment.directory}/tier", "--restore-tiering-after", "1s")


def make_restore_arguments(deployment, name):
    return ["cluster", "restore-node", "--config", deployment.config_directory / name / "config.toml",
            "--concurrency", 1]


def test_restore_node(run_until_step, cluster, tmp_path):
    with make_deployment(tmp_path / "deployment", DEPLOYMENT_BASE_PORT) as deployment:
        initialize_tiered_restore(cluster, deployment)

        def describe_files():
            # The records of a restore hold no lines.
            names = [name for name in list_files(deployment.directory) if re.match(r"data/|tier/[^/]+/\d+/", name)]
            assert sum(name.startswith("tier") for name in names) == 2
            return {name: (deployment.directory / name).read_bytes() for name in names}

        compare_with_uninterrupted_run(
            lambda step: run_until_step(deployment, step, *make_restore_arguments(deployment, "node-0")),
            deployment.directory, describe_files)


def test_node_that_starts_after_an_interrupted_restore_keeps_no_download(run_until_step, cluster, tmp_path):
    with make_deployment(tmp_path, DEPLOYMENT_BASE_PORT) as deployment:
        initialize_tiered_restore(cluster, deployment)
        for step in itertools.count(1):
            assert run_until_step(deployment, step, *make_restore_arguments(deployment, "node-2"))
            if list(tmp_path.glob("data/node-2/restored_parts/*")) and list(tmp_path.glob("tier/*/0/*.tmp*")):
                break
        deployment.run_command(*make_restore_arguments(deployment, "node-0"))
        assert not list(tmp_path.glob("tier/*/0/*.tmp*"))
        deployment.start_processes("node-2")
        wait_until(lambda: not (tmp_path / "data/node-2/restored_parts").exists(), "the downloads are removed")


@pytest.mark.parametrize("is_restored", [False, True])
def test_bootstrap_and_its_repetition_after_the_loss_of_all_disks(run_until_step, cluster, tmp_path, is_restored):
    with make_deployment(tmp_path, DEPLOYMENT_BASE_PORT) as deployment:
        deployment.initialize(*(["--restore-from", cluster.directory.parent / "backup"] if is_restored else []))

        def start_cluster(*flags):
            for name in NODES if is_restored else []:
                deployment.run_command(*make_restore_arguments(deployment, name))
            deployment.start_processes(*COORDINATORS, *NODES)
            wait_until(lambda: all("listening on" in (tmp_path / f"{name}.log").read_text() for name in NODES),
                       "the nodes listen")
            repeat_until_complete(lambda step: run_until_step(
                deployment, step, "cluster", "bootstrap", "--config-dir", deployment.config_directory, *flags,
                FIRST_SEND_STEP="1"))
            deployment.wait_until_settled()
            deployment.messages = cluster.messages[:20] if is_restored else []
            deployment.check_lines()

        def send_request(method, path, body=None, **parameters):
            headers = {"Authorization": f"Bearer {deployment.read_token('admin')}"}
            return deployment.send_request(method, path, body, headers, **parameters)

        start_cluster()
        positions = send_request("POST", "/api/v1/insert", make_lines("lost", 1)).parse_json()["positions"]
        deployment.kill_processes(*COORDINATORS, *NODES)
        shutil.rmtree(tmp_path / "data")
        for name in NODES:
            (tmp_path / f"{name}.log").unlink()
        start_cluster("--repeat")
        for _ in range(5):
            send_request("POST", "/api/v1/insert", make_lines("lost", 1, 1)).require_success()
        response = send_request("GET", "/api/v1/query", query='{service="lost"}',
                                min_positions=",".join(f"{shard}:{position}" for shard, position in positions.items()))
        assert response.get_error_code() == "log_diverged"


def test_deletion(run_until_step, cluster):
    cluster.run_command("insert", stdin=make_lines("deleted", 10))
    repeat_until_complete(lambda step: run_until_step(cluster, step, "admin", "delete", '{service="deleted"} |= "7"',
                                                      "--yes", FIRST_SEND_STEP="0"))
    assert sorted(line["index"] for line in cluster.export_lines("deleted")) == [0, 1, 2, 3, 4, 5, 6, 8, 9]


def test_recover_quarantine(run_until_step, tmp_path):
    with OperatedCluster(tmp_path / "cluster", OTHER_BASE_PORT, ["--shards", 1], NODE_FLAGS) as cluster:
        give_up_node_0(cluster, lambda: cluster.run_command("insert", stdin=make_lines("first", 10)))
        cluster.run_command("admin", "delete", '{service="operated"} |= "line 1"', "--yes")
        paths = return_node_0(cluster, 1)
        cluster.wait_until_settled()
        arguments = ["admin", "recover-quarantine", "--yes", "--include-possibly-deleted", *paths]
        repeat_until_complete(lambda step: run_until_step(cluster, step, *arguments, FIRST_SEND_STEP="0"))
        assert sorted(line["index"] for line in cluster.export_lines("first")) == list(range(10))
        for path in paths:
            path.unlink()
        # A run that had not ended would have this block quarantined.
        give_up_node_0(cluster, lambda: cluster.run_command("insert", stdin=make_lines("second", 10)))
        cluster.run_cluster_command("start", "node-0")
        wait_until(lambda: list(tmp_path.glob("cluster/node-0/quarantine/*.part"))
                   or cluster.run_text_command("query", '{service="second"}', check=False).stdout, "the block returns")
        assert len(cluster.export_lines("second")) == 10
