"""A coordinator whose etcd is two minor versions ahead would crash the other members."""

import re
import subprocess

import pytest
from local_cluster import LocalCluster, make_lines, wait_until

BASE_PORT = 7460


def write_program(path, minor_version_offset):
    """The installed etcd, which reports another version."""
    output = subprocess.run(["etcd", "--version"], capture_output=True, text=True, check=True).stdout
    minor_version = int(re.search(r"3\.(\d+)", output).group(1)) + minor_version_offset
    path.write_text(f'#!/bin/sh\n[ "$1" = --version ] && echo "etcd Version: 3.{minor_version}.1" && exit\n'
                    'exec etcd "$@"\n')
    path.chmod(0o755)


@pytest.mark.parametrize("has_record, cause", [(True, "this data directory is from"), (False, "another member runs")])
def test_start_that_skips_a_minor_version_is_refused(tmp_path, has_record, cause):
    program = tmp_path / "newer-etcd"
    write_program(program, 0)
    options = ["--shards", 1, "--set", f"coordinator-0.etcd_program={program}"]
    with LocalCluster(tmp_path / "cluster", BASE_PORT, options) as cluster:
        cluster.run_cluster_command("stop", "coordinator-0")
        write_program(program, 2)
        if not has_record:
            (cluster.directory / "coordinator-0/etcd_version").unlink()
        log_path = tmp_path / "log"
        with log_path.open("w") as log, cluster.start_command(
                "coordinator", "--config", cluster.get_process("coordinator-0")["config_file"], stderr=log) as process:
            try:
                wait_until(lambda: cause in log_path.read_text(), "the start is refused")
                assert "one minor version at a time" in log_path.read_text()
                cluster.run_command("insert", stdin=make_lines("api", 1))
                assert "voting" not in log_path.read_text()
                write_program(program, 1)
                wait_until(lambda: "voting" in log_path.read_text(), "the next minor version starts")
            finally:
                process.terminate()
