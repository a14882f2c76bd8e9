"""The settings, faults and progress that the cluster page reports."""

import json
import random
import re

import pytest
from local_cluster import LocalCluster, wait_until
from search_helpers import insert_lines

BASE_PORT = 20700


@pytest.fixture(scope="module")
def cluster(tmp_path_factory):
    node_flags = ["--part-interval", "20ms", "--send-bandwidth", "20KB", "--retention", "36h"]
    with LocalCluster(tmp_path_factory.mktemp("details"), BASE_PORT, ["--shards", "2"], node_flags) as cluster:
        cluster.wait_until_healthy()
        yield cluster


def get_statistics(browser):
    texts = browser.get_texts(".statistic > *")
    return dict(zip(texts[::2], texts[1::2]))


def test_shows_settings_and_each_fault_of_the_status(cluster, browser):
    browser.open_page(cluster.get_process("node-0")["url"], "/ui/cluster.html")
    browser.wait_for_texts("#verdict", ["healthy"])
    assert get_statistics(browser).items() >= {"Retention": "36 hours", "Format version": "5", "Store": "writable",
                                               "Coordinators voting": "3 / 3"}.items()
    assert sorted(browser.get_texts("#coordinators .badge")) == ["leader", "voting", "voting"]

    status = cluster.get_status() | {"health": "unavailable", "store_alarms": ["NOSPACE"], "totals_complete": False,
                                     "retention_seconds": None}
    status["nodes"][1]["disk"] = "disk_full"
    status["nodes"][2]["unreachable_peers"] = ["node-0"]
    status["nodes"].append(status["nodes"][0] | {"name": "gateway-0", "gateway_only": True})
    status["coordinators"][2] |= {"state": "unreachable", "leader": False}
    status["shards"][0] |= {"health": "unavailable", "accepts_inserts": False, "serves_queries": False,
                            **dict.fromkeys(["log_position", "part_count", "rows", "bytes"])}
    status["shards"][0]["replicas"].sort(key=lambda replica: replica["node"] != "node-1")
    status["shards"][0]["replicas"][0] |= {"state": "starting", "problem": "no answer from machine-2"}
    status["shards"][0]["replicas"][1]["query_error"] = "reached no peer"
    status["shards"][1]["rows"] = 7
    browser.run_script("""
        const [originalFetch, body] = [fetch, arguments[0]];
        window.fetch = async (url, options) => url.endsWith("status") ? new Response(body) : originalFetch(url, options)
        """, json.dumps(status))
    browser.wait_for_substring("#availability", "Inserts work on 1 of 2 shards. Queries work on 1 of 2 shards.")
    assert get_statistics(browser).items() >= {"Retention": "not set", "Store": "NOSPACE", "Lines": "at least 7",
                                               "Coordinators voting": "2 / 3"}.items()
    assert browser.get_texts("#nodes .badge") == ["disk full", "partitioned", "up", "up"]
    assert browser.get_texts("#nodes td:nth-child(5)") == ["1 / 2", "2 / 2", "2 / 2", "gateway only"]
    assert browser.get_texts("#coordinators .badge")[2] == "down"
    cells = browser.get_texts("#shards tr:first-child td")
    assert "waiting" in cells[2] and "serves no queries" in cells[2] and cells[-3:] == ["unknown"] * 3
    browser.click_element("#shard-0")
    browser.wait_for_substring(".replica-problems", "no answer from machine-2")


def test_rebuild_of_one_large_part_shows_progress(cluster, browser):
    generator = random.Random(1)
    # Random text does not compress, so this part has nearly all bytes of its shard.
    cluster.run_command("admin", "merges", "pause")
    insert_lines(cluster, [{"service": "api", "message": generator.randbytes(500).hex()} for _ in range(900)])
    # Parts near the head of the log are exempt from --send-bandwidth.
    while min(shard["part_count"] for shard in cluster.get_status()["shards"] if shard["rows"] > 0) < 20:
        for _ in range(10):
            insert_lines(cluster, [{"service": "api", "message": "small"}])
    cluster.kill_processes("node-2")
    cluster.erase_disks("node-2")
    cluster.run_cluster_command("start", "node-2")
    browser.open_page(cluster.get_process("node-0")["url"], "/ui/cluster.html")
    sizes = set()

    def record_remaining_size():
        sizes.update(re.findall(r"rebuilding [1-9]\d%, (\d{3})\.\d kB left", browser.get_texts("#shards")[0]))
        return len(sizes) >= 2
    wait_until(record_remaining_size, "two stages of the large part's transfer are shown")
