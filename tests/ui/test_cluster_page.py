"""The cluster page in Chromium, while the nodes of a live cluster fail and recover."""

import json
import random

import pytest
from local_cluster import LocalCluster, make_lines, wait_until

BASE_PORT = 20200
PAGE_PATH = "/ui/cluster.html"


@pytest.fixture
def cluster(tmp_path):
    node_flags = ["--part-interval", "100ms", "--log-retention-entries", "10", "--send-bandwidth", "20KB"]
    with LocalCluster(tmp_path, BASE_PORT, ["--shards", "4"], node_flags) as cluster:
        cluster.run_command("insert", stdin=make_lines("api", 1000))
        cluster.wait_until_healthy()
        yield cluster


def test_shows_parts_then_a_killed_node_and_its_rebuild(cluster, browser):
    generator = random.Random(1)
    cluster.run_command("admin", "merges", "pause")
    # Random text does not compress, so at the limited bandwidth the rebuild outlasts many polls.
    cluster.run_command("insert", "--batch-size", "100KB", "--concurrency", "1", stdin="\n".join(
        json.dumps({"service": "api", "message": generator.randbytes(500).hex()}) for _ in range(6000)).encode())
    shard = max(cluster.get_status()["shards"], key=lambda shard: shard["rows"])["shard"]
    parts = cluster.send_request("GET", f"/api/v1/shards/{shard}").parse_json()["parts"]
    browser.open_page(cluster.get_process("node-0")["url"], PAGE_PATH)
    browser.wait_for_texts("#verdict", ["healthy"])
    assert len(browser.get_texts('#shards [data-condition="active"]')) == 12
    assert "Merges are paused" in browser.get_texts("#findings")[0]
    browser.click_element(f"#shard-{shard}")
    browser.wait_for_texts("#parts code", [part["name"] for part in parts[:16]])
    assert len(browser.get_texts('.track[data-condition="part"] i')) == len(parts)
    browser.driver.back()
    browser.wait_for_texts(".shard-details", [])

    cluster.kill_processes("node-2")
    browser.wait_for_texts('#shards [data-condition="down"] b', ["node-2"] * 4)
    assert browser.get_texts("#verdict") == ["degraded"]
    assert "Unreachable nodes: node-2" in browser.get_texts("#findings li")
    assert browser.get_texts("#nodes tbody tr:first-child td")[:2] == ["node-2", "down"]

    cluster.erase_disks("node-2")
    cluster.run_cluster_command("start", "node-2")
    browser.wait_for_substring("#findings", "node-2 is rebuilding")
    browser.wait_for_substring('#shards [data-condition="rebuilding"]', "B left")


def test_shows_a_lost_quorum_and_marks_a_status_that_is_out_of_date(cluster, browser):
    origin = cluster.get_process("node-0")["url"]
    cluster.kill_processes("coordinator-0", "coordinator-1")
    browser.open_page(origin, PAGE_PATH)
    browser.wait_for_substring("#findings", "The coordination store has no quorum")
    assert browser.get_texts("#verdict") == ["unavailable"]
    assert "Unreachable coordinators" in browser.get_texts("#findings")[0]
    browser.click_element("#shard-0")
    browser.wait_for_substring(".replica-problems", "the coordination store has no quorum")
    assert browser.get_texts("#findings")[0].count("no quorum") == 1
    browser.wait_for_texts("#availability", ["Inserts fail on every shard. Queries work on every shard."])

    cluster.kill_processes("node-0")
    browser.wait_for_substring("#notice", "This status is out of date")
    assert browser.get_texts("#notice a") == ["node-1", "node-2"]
    cluster.run_cluster_command("start", "node-0", "coordinator-0", "coordinator-1")
    browser.wait_for_texts("#verdict", ["healthy"])
    assert browser.get_texts("#notice, .stale") == [""]


def test_search_offers_partial_results_when_it_cannot_be_complete(cluster, browser):
    cluster.kill_processes("coordinator-0", "coordinator-1", "node-1", "node-2")
    browser.open_page(cluster.get_process("node-0")["url"])
    browser.wait_for_substring("#notice", "The search failed")
    browser.wait_for_texts("#health", ["Cluster unavailable"])
    browser.click_element("#notice button:last-of-type")
    browser.wait_for_texts("#total", ["1,000 lines"])
    assert "may be incomplete" in browser.get_texts("#notice")[0]


def test_600_shards_fit_on_one_screen(tmp_path, browser):
    with LocalCluster(tmp_path, BASE_PORT, ["--nodes", "6", "--shards", "600"]) as cluster:
        cluster.wait_until_healthy()
        shards = cluster.get_status()["shards"]
        affected_count = sum("node-5" in shard["placement"] for shard in shards)
        cluster.kill_processes("node-5")
        browser.open_page(cluster.get_process("node-0")["url"], PAGE_PATH)
        wait_until(lambda: len(browser.get_texts('.tile [data-condition="down"]')) == affected_count, "tiles are red")
        assert len(browser.get_texts(".tile")) == 600
        assert browser.run_script("return document.getElementById('tile-599').getBoundingClientRect().bottom") < 860
        assert browser.get_texts('#shards [data-condition="down"] b') == ["node-5"] * 16

        browser.click_element("#node-node-5")
        browser.wait_for_texts("#expand-shards", [f"Show all {affected_count}"])
        remote_shard = next(shard for shard in shards if "node-0" not in shard["placement"])
        browser.click_element(f"#tile-{remote_shard['shard']}")
        browser.wait_for_texts(".shard-details a", sorted(set(remote_shard["placement"]) - {"node-5"}))
