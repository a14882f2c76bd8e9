"""What the pages say about unreadable tiered lines and about temporary replicas."""

import json
import time

import pytest
from local_cluster import LocalCluster, wait_until
from search_helpers import MESSAGES, insert_lines

BASE_PORT = 17600
PAGE_PATH = "/ui/cluster.html"


@pytest.fixture(scope="module")
def cluster(tmp_path_factory):
    with LocalCluster(tmp_path_factory.mktemp("states") / "cluster", BASE_PORT, ["--nodes", "4", "--shards", "1"],
                      ["--part-interval", "20ms", "--temporary-replica-after", "2s"]) as cluster:
        cluster.wait_until_healthy()
        yield cluster


def get_statistics(browser):
    texts = browser.get_texts(".statistic > *")
    return dict(zip(texts[::2], texts[1::2]))


def get_shard(cluster):
    return cluster.get_status()["shards"][0]


def test_an_unknown_shard_is_explained(cluster, browser):
    browser.open_page(cluster.get_process("node-0")["url"], PAGE_PATH, shard=999)
    browser.wait_for_substring("#shard-details", "The cluster has no shard 999")


def test_a_temporary_replica_hides_neither_the_absent_one_nor_its_rebuild(cluster, browser):
    insert_lines(cluster, [{"service": "api", "message": "before the failure"}], "--tenant", "other")
    absent_node = next(node for node in get_shard(cluster)["placement"] if node != "node-0")
    cluster.kill_processes(absent_node)
    browser.open_page(cluster.get_process("node-0")["url"], PAGE_PATH, shard=0, node=absent_node)
    browser.wait_for_substring("#shards", "temporary, only new lines")
    browser.wait_for_substring(".replica-problems", "it holds only new lines")
    assert browser.get_texts('#shards [data-condition="down"] b') == [absent_node]
    assert browser.get_texts("#nodes tbody tr:first-child td")[4] == "0 / 1"
    assert get_statistics(browser).items() >= {"Replicas active": "2 / 3", "Temporary replicas": "1",
                                               "Largest lag": "0"}.items()
    assert "rebuilding" not in browser.get_texts("#shard-details")[0]

    status = cluster.get_status()
    status["shards"][0]["absent_replica"] |= {"state": "lost", "bytes": 1000, "pending_bytes": 600}
    browser.run_script("""
        const [originalFetch, body] = [fetch, arguments[0]];
        window.fetch = async (url, options) => url.endsWith("status") ? new Response(body) : originalFetch(url, options)
        """, json.dumps(status))
    cluster.start_processes(absent_node)
    browser.wait_for_substring("#shards", f"{absent_node}rebuilding 40%, 600 B left")
    assert get_statistics(browser)["Left to rebuild"] == "600 B"
    cluster.wait_until_healthy()


def test_unreadable_tiered_lines_are_reported_with_a_way_to_the_newer_lines(cluster, browser, tmp_path):
    origin = cluster.get_process("node-0")["url"]
    insert_lines(cluster, [{"timestamp": int(time.time()) - 7200, "service": "api", "message": "old"}])
    (tmp_path / "objects").mkdir()
    cluster.run_command("admin", "set-tiering", (tmp_path / "objects").as_uri(), "--after", "1s", "--yes")
    wait_until(lambda: all(0 < cluster.read_metric("wintrail_replica_remote_parts", name)
                           == cluster.read_metric("wintrail_replica_parts", name)
                           for name in get_shard(cluster)["placement"]), "every part is tiered")
    cluster.run_command("admin", "set-tiering", (tmp_path / "objects").as_uri(), "--after", "1d", "--yes")
    for path in [path for path in (tmp_path / "objects").rglob("*") if path.is_file() and path.name != "marker"]:
        path.unlink()
    insert_lines(cluster, [{"service": "api", "message": "new"}])

    browser.open_page(origin, since="24h")
    browser.wait_for_substring("#notice", "A shorter range finds the newer lines")
    browser.click_element("#allow-partial")
    browser.wait_for_texts(".empty-state h2", ["The lines could not be read"])
    browser.click_button("Search the last 1h")
    browser.wait_for_texts(MESSAGES, ["new"])

    browser.open_page(origin, PAGE_PATH)
    browser.wait_for_substring("#availability", "Queries of lines on the disks work on every shard. Queries of ")
    assert "tiered lines" in browser.get_texts("#availability")[0]
    browser.wait_for_substring("#shards", "cannot read tiered lines")
    findings = browser.get_texts("#findings li")
    assert len({text.split('"')[1] for text in findings}) == len(findings) and "1 objects" not in "".join(findings)
