"""Known bugs of backups; see known_bugs.py."""

import json
import os

from known_bugs import expect_known_bug, known_bug
from local_cluster import LocalCluster, wait_until

BASE_PORT = 15260


@known_bug("a tiered part has another file id in a backup while it has a mask")
def test_backup_reuses_a_tiered_part_that_awaits_its_rewrite(tmp_path):
    (tmp_path / "tier").mkdir()
    with LocalCluster(tmp_path / "cluster", BASE_PORT, ["--shards", "1"], ["--shutdown-delay", "0s"]) as cluster:
        def count_copied_bytes():
            output = cluster.run_command("admin", "backup", tmp_path / "backup", "--json").stdout
            return json.loads(output)["copied_bytes"]

        cluster.run_command("insert", stdin=os.urandom(100_000).hex("\n", 100).encode() + b"\nsecret\n")
        cluster.run_command("admin", "set-tiering", f"file://{tmp_path}/tier", "--after", "1s", "--yes")
        wait_until(lambda: cluster.get_status()["shards"][0]["remote_bytes"], "the part is tiered")
        first_byte_count = count_copied_bytes()
        cluster.run_command("admin", "merges", "pause")
        cluster.run_command("admin", "delete", '{} |= "secret"', "--yes")
        second_byte_count = count_copied_bytes()
        with expect_known_bug():
            assert second_byte_count < first_byte_count / 2
