"""A node asks for no huge pages, whose first write can stop its event loop. See journal/allocator.md."""

import os
import re
from pathlib import Path

from local_cluster import LocalCluster

BASE_PORT = 19680


def test_node_requests_no_huge_pages(tmp_path):
    assert "thp" not in os.environ.get("MALLOC_CONF", ""), "MALLOC_CONF overrides the setting under test"
    with LocalCluster(tmp_path / "cluster", BASE_PORT, ["--shards", "1"]) as cluster:
        mappings = Path(f"/proc/{cluster.list_node_pids()[0]}/smaps").read_text()
    flag_lists = re.findall(r"^VmFlags: (.*)$", mappings, re.MULTILINE)
    assert flag_lists and not [flags for flags in flag_lists if "hg" in flags.split()]
