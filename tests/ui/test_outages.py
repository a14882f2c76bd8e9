"""Pages that stay open while an outage begins and ends."""

import json
import signal

import pytest
from local_cluster import LocalCluster, make_lines
from search_helpers import MESSAGES

BASE_PORT = 20650
CLUSTER_PAGE = "/ui/cluster.html"


@pytest.fixture
def cluster(tmp_path):
    with LocalCluster(tmp_path, BASE_PORT, ["--shards", "1"], ["--part-interval", "20ms"]) as cluster:
        cluster.run_command("insert", stdin=make_lines("api", 1))
        cluster.wait_until_healthy()
        yield cluster


def wait_for_refresh(browser):
    """Polls are sequential, so the second request proves that the page has shown the result of the first."""
    browser.run_script("""
        const originalFetch = fetch;
        let requestCount = 0;
        return new Promise((resolve) => window.fetch = (url, options) => {
          if (url.endsWith("status") && ++requestCount === 2) resolve();
          return originalFetch(url, options);
        });""")


def test_cluster_page_updates_and_keeps_the_selection_and_the_scroll_position(cluster, browser):
    browser.open_page(cluster.get_process("node-0")["url"], CLUSTER_PAGE)
    browser.wait_for_texts("#verdict", ["healthy"])
    browser.run_script("""
        document.body.style.width = "500px";
        document.querySelector("#shards .table-frame").scrollLeft = 120;
        getSelection().selectAllChildren(document.querySelector(".statistic span"));""")
    cluster.kill_processes("node-1", "node-2")
    browser.wait_for_texts("#verdict", ["unavailable"])
    assert browser.run_script("return String(getSelection())") == "Nodes up"
    assert browser.find_element("#shards .table-frame").get_property("scrollLeft") == 120


def test_cluster_page_of_a_frozen_node_turns_grey_before_the_request_times_out(cluster, browser):
    browser.open_page(cluster.get_process("node-0")["url"], CLUSTER_PAGE)
    browser.wait_for_texts("#verdict", ["healthy"])
    cluster.send_signal(signal.SIGSTOP, "node-0")
    browser.wait_for_substring("#notice", "did not answer within 3 s")
    browser.find_element("#cluster-page.stale")
    browser.run_script("document.querySelector('#notice a').focus()")
    cluster.kill_processes("node-0")
    wait_for_refresh(browser)
    assert browser.get_texts("#notice a:focus") == ["node-1"]


def test_live_search_follows_an_outage_and_offers_other_nodes(cluster, open_search, browser):
    open_search(query='{service="api"}', live="true")
    browser.wait_for_texts(MESSAGES, ["line 0"])
    stopped_names = ["coordinator-0", "coordinator-1", "node-1", "node-2"]
    cluster.kill_processes(*stopped_names)
    browser.wait_for_texts("#health", ["Cluster unavailable"])
    browser.click_element("#allow-partial")
    browser.wait_for_texts("#progress", ["Live · 1 line shown"])
    assert "may be incomplete" in browser.get_texts("#notice")[0]

    cluster.run_cluster_command("start", *stopped_names)
    cluster.run_command("insert", stdin=make_lines("api", 1, 1))
    browser.wait_for_texts(MESSAGES, ["line 1", "line 0"])
    browser.find_element("#health[hidden]")

    cluster.kill_processes("node-0")
    browser.click_element("#live")
    browser.wait_for_texts("#notice a", ["node-1", "node-2"])
    browser.origins.add(cluster.get_process("node-1")["url"])
    browser.click_element("#notice a")
    browser.wait_for_texts(MESSAGES, ["line 1", "line 0"])
    assert browser.get_url_parameters()["query"] == '{service="api"}'


def test_live_chart_resumes_after_a_restart(cluster, open_search, browser):
    open_search(query='sum(count_over_time({service="api"}[1h]))', live="true")
    browser.wait_for_texts("#lines td:nth-child(2)", ["1"])
    cluster.kill_processes("node-0")
    browser.wait_for_substring("#notice", "is unreachable")
    cluster.run_cluster_command("start", "node-0")
    cluster.run_command("insert", stdin=make_lines("api", 1, 1))
    browser.wait_for_texts("#lines td:nth-child(2)", ["2"])
    assert browser.get_texts("#notice") == [""]


def test_a_dead_node_is_not_offered_under_another_name_and_its_parts_are_not_denied(cluster, browser):
    browser.open_page(cluster.get_process("node-0")["url"].replace("127.0.0.1", "localhost"), CLUSTER_PAGE)
    browser.wait_for_texts("#verdict", ["healthy"])
    cluster.kill_processes("node-0")
    browser.click_element("#shard-0")
    browser.wait_for_substring(".shard-details", "could not be loaded")
    browser.wait_for_texts("#notice a", ["node-1", "node-2"])


def test_cluster_page_promises_no_inserts_without_a_majority_of_coordinators(cluster, browser):
    browser.open_page(cluster.get_process("node-0")["url"], CLUSTER_PAGE)
    browser.wait_for_texts("#verdict", ["healthy"])
    # The status of the few seconds before the nodes' own requests to the store time out.
    status = cluster.get_status() | {"health": "degraded"}
    for coordinator, state in zip(status["coordinators"], ["unreachable", "unreachable", "leaderless"]):
        coordinator["state"] = state
    browser.run_script("window.fetch = async () => new Response(arguments[0])", json.dumps(status))
    browser.wait_for_substring(".statistics", "Coordinators voting0 / 3")
    assert browser.get_texts("#availability")[0].startswith("Inserts may fail")
    assert "writable" not in browser.get_texts(".statistics")[0]


def test_the_title_of_a_hidden_tab_claims_no_health(cluster, browser):
    browser.open_page(cluster.get_process("node-0")["url"], CLUSTER_PAGE)
    browser.wait_for_texts("#verdict", ["healthy"])
    browser.run_script("""
        Object.defineProperty(document, "hidden", {value: true});
        document.dispatchEvent(new Event("visibilitychange"));""")
    assert browser.driver.title == "Cluster status unknown · Wintrail"
