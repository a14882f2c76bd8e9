"""The replacement of a coordinator, after the store has lost its record."""

import shutil

from deployed_cluster import run_deployment
from known_bugs import expect_known_bug, known_bug
from local_cluster import WINTRAIL, wait_until
from operated_cluster import COORDINATORS

BASE_PORT = 27840


@known_bug("only the store records a replacement, so a replaced coordinator joins a restored store")
def test_replaced_coordinator_stays_out_of_a_restored_store(tmp_path):
    def read_log(name):
        return (tmp_path / f"{name}.log").read_text()

    with run_deployment(tmp_path, BASE_PORT) as deployment:
        deployment.kill_processes("coordinator-2")
        old_config = shutil.copytree(tmp_path / "machines/coordinator-2", tmp_path / "old-config")
        old_data = (tmp_path / "data/coordinator-2").rename(tmp_path / "old-data")
        (tmp_path / "coordinator-2.log").unlink()
        deployment.run_cluster_command("replace-coordinator", "coordinator-2", "--host", "127.0.0.4",
                                       *deployment.store_port_flags)
        deployment.start_processes("coordinator-2")
        wait_until(lambda: ": voting" in read_log("coordinator-2"), "the replacement votes")

        deployment.kill_processes(*COORDINATORS)
        for name in COORDINATORS[:2]:
            shutil.rmtree(tmp_path / "data" / name)
        deployment.start_processes(*COORDINATORS[:2])
        wait_until(lambda: deployment.run_text_command("admin", "restore-log", check=False).returncode == 0,
                   "the store is restored")

        deployment.spawn_process("old", [WINTRAIL, "coordinator", "--config", old_config / "config.toml",
                                         "--data-dir", old_data])
        wait_until(lambda: "rejoining as a learner" in read_log("old") or "has replaced this one" in read_log("old"),
                   "the old coordinator joins or is refused")
        with expect_known_bug():
            assert "rejoining as a learner" not in read_log("old")
