"""What the search page makes of text, ids, filters, metric queries and times as users type them."""

import json
import time

import pytest
from local_cluster import LocalCluster
from search_helpers import MESSAGES, call_function, insert_lines
from selenium.webdriver import Keys

BASE_PORT = 20500
TRACE_ID = "4bf92f3577b34da6"


@pytest.fixture(scope="module")
def cluster(tmp_path_factory):
    with LocalCluster(tmp_path_factory.mktemp("input"), BASE_PORT, ["--shards", "1"],
                      ["--part-interval", "20ms"]) as cluster:
        yield cluster


def test_an_id_is_found_in_messages_and_fields_through_the_index(cluster, open_search, browser):
    insert_lines(cluster, [{"service": "noise", "message": "other", "trace_id": f"{index * 7919:016x}",
                            f"field_{index % 3800}": 1} for index in range(40_000)])
    insert_lines(cluster, [{"message": f"trace {TRACE_ID}"}] * 3 + [{"message": "field", "trace_id": TRACE_ID}] * 3
                 + [{"message": "longer word", "span": f"x{TRACE_ID}"}])
    open_search(query=f" {TRACE_ID.upper()} ")
    browser.wait_for_texts(MESSAGES, ["field"] * 3 + [f"trace {TRACE_ID}"] * 3)
    assert browser.get_texts("#lines mark") == [TRACE_ID] * 6
    query = call_function(browser, "search/query_input", "completeQuery", TRACE_ID)
    statistics = cluster.send_request("GET", "/api/v1/query", query=query).parse_json()["statistics"]
    assert statistics["scanned_lines"] < 10_000
    browser.click_element("#hint button")
    browser.wait_for_texts("#total", ["7 lines"])
    assert len(browser.driver.current_url) < 200


def test_text_with_braces_is_searched_as_text(cluster, open_search, browser):
    texts = ["/users/{id}", '{"user": "ann"}', "{order}", "call({a: 1})", "got {} back", "http://x/{y}#z", "{{.Name}}"]
    insert_lines(cluster, [{"message": f"braces {index}", "detail": f"<{text}>"}
                           for index, text in enumerate([*texts, "{size=3}"])])
    for index, text in enumerate(texts):
        open_search(query=text)
        browser.wait_for_texts(MESSAGES, [f"braces {index}"])
        assert browser.get_texts("#lines mark") == [text]
    open_search(query="{size=3}")
    browser.click_button("Search for it as text")
    browser.wait_for_texts("#lines mark", ["{size=3}"])


def test_text_is_searched_in_messages_if_a_replica_lacks_any_field(cluster, open_search, browser):
    insert_lines(cluster, [{"message": "rolling upgrade"}])
    open_search()
    browser.run_script("""
        const originalFetch = fetch;
        const error = {code: "bad_request", message: "expected a string, found 'any_field'"};
        window.fetch = async (url, options) => String(options.body).includes("any_field")
          ? Response.json({error}, {status: 400}) : originalFetch(url, options);""")
    browser.replace_text("#query", "Rolling", Keys.ENTER)
    browser.wait_for_substring("#notice", "Only messages were searched")
    browser.wait_for_texts(MESSAGES, ["rolling upgrade"])


def test_a_log_query_may_have_parentheses_and_comments(cluster, open_search, browser):
    insert_lines(cluster, [{"service": "nested", "level": level, "message": f"{level} :)"}
                           for level in ("info", "warn")])
    for query in ['(({service="nested"} |= ")"))', '/* { */ {service="nested"} // all']:
        open_search(query=query)
        browser.wait_for_texts("#total", ["2 lines"])
        browser.click_element('#legend [title="Only warn"]')
        browser.wait_for_texts(MESSAGES, ["warn :)"])


def test_comparisons_without_braces_get_a_hint(cluster, open_search, browser):
    insert_lines(cluster, [{"service": "hinted", "level": "fatal", "message": "crashed"}])
    open_search(query="level=fatal")
    browser.wait_for_substring(".empty-state", "No line has this text")
    browser.click_element("#hint button")
    browser.wait_for_texts(MESSAGES, ["crashed"])
    for text, expected in [("service:api AND status>=500", '{service="api"} | status >= 500'),
                           ('level = "error", a.b!=\'c\' |= "x"', '{level="error"} | a_b!="c" |= "x"'),
                           ("error: disk full", None), ("http://host", None), ("13:09", None)]:
        assert call_function(browser, "search/query_input", "suggestQuery", text) == expected


def test_a_filter_replaces_the_one_that_it_contradicts(cluster, open_search, browser):
    insert_lines(cluster, [{"service": "hosts", "message": f"on {host}", "host": host} for host in "ab"])
    open_search(query='{service="hosts"}')
    browser.click_element('#fields [data-label="host"] summary')
    browser.click_element('#fields [title="Only a"]')
    browser.wait_for_texts(MESSAGES, ["on a"])
    browser.click_element('#fields [aria-label="Exclude a"]')
    browser.wait_for_texts(MESSAGES, ["on b"])
    for query, expected in [("{a.b = `v`, c=\"x,y\"}", '{c="x,y"}'), ('{} | a_b="v" | c="d"', '{} | c="d"'),
                            ('{} | a_b!="w"', None), ('{} | a_b="v" or c="d"', None), ('{} |= `| a_b="v"`', None)]:
        assert call_function(browser, "search/logql", "addFilter", query, "a_b", "!=", "v") == (
            f'{expected or query} | a_b!="v"')


def test_every_pushed_label_and_non_ascii_name_filters_and_makes_a_column(cluster, open_search, browser):
    stream = {"service_name": "pushed", "service": "billing", "level": "ERROR", "pod": "p1", "kind": "push"}
    metadata = {"pod": "other", "状態": "失敗", "名前": "太郎"}
    body = {"streams": [{"stream": stream, "values": [[str(time.time_ns()), "target", metadata]]},
                        {"stream": {"kind": "push"}, "values": [[str(time.time_ns()), "decoy", {"名前": "失敗"}]]}]}
    cluster.send_request("POST", "/loki/api/v1/push", json.dumps(body), {"Content-Type": "application/json"})
    values = {"service": None, "service_raw": "billing", "level_raw": "ERROR", "pod": "p1", "pod_extracted": "other",
              "状態": "失敗"}
    for label, value in values.items():
        open_search(query='{kind="push"}', direction="forward")
        browser.click_element(".line summary")
        if value:
            browser.click_element(f'[aria-label="Show or hide as a column: {label}"]')
            browser.wait_for_texts(".line .column", [value, ""])
        browser.click_element(f'[aria-label="Only lines with this value: {label}"]')
        browser.wait_for_texts(MESSAGES, ["target"])
    browser.press_keys("jc")
    browser.wait_for_texts("#context .message", ["target"])
    assert cluster.run_command("query", '{pod="p1"}', "-C", 1, "-o", "raw").stdout == b"target\n"


@pytest.mark.parametrize("since", ["24h", "30d"])
def test_a_short_burst_is_charted_over_a_long_range(cluster, open_search, browser, since):
    ages = {"newest": 2, **{f"minute {minute}": 3600 + 60 * minute for minute in range(10)}}
    insert_lines(cluster, [{"timestamp": time.time() - age, "service": f"burst-{since}", "burst": burst, "message": "x"}
                           for burst, age in ages.items()])
    open_search(query=f'sum by (burst) (rate({{service="burst-{since}"}} != "[1s]" [1m]))', since=since)
    browser.wait_for_texts("#total", ["11 series"])
    assert ("widened to [15m]" in browser.get_texts("#progress")[0]) == (since == "30d")


def test_a_series_that_has_ended_comes_last_and_shows_its_age(cluster, open_search, browser):
    insert_lines(cluster, [{"timestamp": time.time() - age, "service": "aged", "pod": pod, "message": "x"}
                           for pod, age in [("old", 1810)] * 5 + [("new", 1)]])
    open_search(query='sum by (pod) (count_over_time({service="aged"}[10m]))')
    browser.wait_for_texts("#lines td:first-child", ['{pod="new"}', '{pod="old"}'])
    assert browser.get_texts("#lines td:nth-child(2)") in (["1", f"5 ({minutes}m ago)"] for minutes in (20, 21, 22))


def test_custom_range_takes_times_as_users_copy_them(open_search, browser):
    open_search(start="2027-01-08 10:00", end="2027-01-08 11:00")
    for text, expected in [("13:09", "13:09:00.000"), ("1799413741123456789", "13:09:01.123"),
                           ("1799413742123456", "13:09:02.123"), ("1799413743.5", "13:09:03.500"),
                           ("01-08 13:09:04.250", "13:09:04.250"), ("2027-01-08T13:09:05.123456789Z", "13:09:05.123"),
                           ("2027/01/08 18:39:06,5 +0530", "13:09:06.500")]:
        browser.replace_text("#end", text, Keys.ENTER)
        assert browser.get_url_parameters()["end"] == f"2027-01-08T{expected}Z"
    for text in ["2027-02-31", "2027-02-29 10:00", "2027-13-01", "25:00", "13:61"]:
        browser.replace_text("#end", text, Keys.ENTER)
        assert "Expected a time" in browser.find_element("#end").get_property("validationMessage"), text
