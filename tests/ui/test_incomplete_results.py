"""A result that lacks shards, fields or values says so."""

import re

import pytest
from local_cluster import LocalCluster
from search_helpers import insert_lines

BASE_PORT = 11100


def kill_other_nodes(cluster):
    """Returns the URL of the remaining node, which has no replica of shard 0."""
    cluster.wait_until_healthy()
    placement = cluster.get_status()["shards"][0]["placement"]
    (url,) = [node["url"] for node in cluster.list_processes("node") if node["name"] not in placement]
    cluster.kill_processes(*placement)
    return url


@pytest.mark.parametrize("shard_count, expected_title",
                         [(1, "Nothing could be searched"), (4, "No matches in the available shards")])
def test_an_empty_partial_result_does_not_claim_an_empty_store(tmp_path, browser, shard_count, expected_title):
    with LocalCluster(tmp_path, BASE_PORT, ["--nodes", "4", "--shards", str(shard_count)]) as cluster:
        url = kill_other_nodes(cluster)
        for parameters in [{}, {"live": "true"}, {"query": "sum(rate({}[1m]))"}]:
            browser.open_page(url, partial="true", **parameters)
            browser.find_element(".empty-state")
            assert browser.get_texts(".empty-state :is(h2, code)") == [expected_title]
            assert re.search(r"Shard 0 is missing|Shards 0[, ].* are missing", browser.get_texts("#notice")[0])
        browser.open_page(url, partial="true")
        browser.wait_for_texts("#total", ["Line counts are unavailable" if shard_count == 1 else "0 lines"])
        browser.wait_for_texts('#fields [data-label="level"] p', ["No values in the available shards"])


def test_live_stops_naming_a_shard_that_has_returned(tmp_path, browser):
    with LocalCluster(tmp_path, BASE_PORT, ["--nodes", "4", "--shards", "1"]) as cluster:
        browser.open_page(kill_other_nodes(cluster), partial="true", live="true")
        browser.wait_for_substring("#notice", "Shard 0 is missing")
        cluster.start_processes(*(node["name"] for node in cluster.list_processes("node")))
        browser.wait_for_texts("#notice span", ["Replicas were not checked for the newest lines."])


def test_a_truncated_list_of_fields_has_a_notice(tmp_path, browser):
    with LocalCluster(tmp_path, BASE_PORT, ["--shards", "1"], ["--max-series", "200"]) as cluster:
        insert_lines(cluster, [{"service": "wide", "message": "x", f"field_{index}": 1} for index in range(150)])
        insert_lines(cluster, [{"service": "narrow", "message": "x"}])
        for service, is_truncated in [("wide", True), ("narrow", False)]:
            browser.open_page(cluster.get_process("node-0")["url"], query=f'{{service="{service}"}}')
            browser.find_element('#search-page[aria-busy="false"]')
            assert ("Incomplete" in browser.get_texts("#fields")[0]) == is_truncated


def test_counts_of_a_field_with_too_many_values_have_a_notice(tmp_path, browser):
    with LocalCluster(tmp_path, BASE_PORT, ["--shards", "1"]) as cluster:
        insert_lines(cluster, [{"message": "x", "id": index, "pod": index % 200} for index in range(600_000)])
        browser.open_page(cluster.get_process("node-0")["url"])
        for label, is_truncated in [("pod", False), ("id", True)]:
            section = f'#fields [data-label="{label}"]'
            browser.click_element(f"{section} summary")
            browser.find_element(f"{section} .value")
            assert ("counts may be too low" in browser.get_texts(section)[0]) == is_truncated
