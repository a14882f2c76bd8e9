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


@pytest.mark.parametrize("text", ["9e107d9d372bb682", "payment was declined"])
def test_quotes_around_text_are_not_searched(cluster, open_search, browser, text):
    insert_lines(cluster, [{"message": f'said "{text}"'}, {"message": f"said {text}"}, {"message": "x", "note": text}])
    for quoted in [f'"{text}"', f"'{text}'", f"`{text}`", f" “{text}” "]:
        open_search(query=quoted)
        browser.wait_for_texts("#total", ["3 lines"])
    if " " in text:
        open_search(query=f'"{text}"')
        browser.click_button("Search for the quotes too")
        browser.wait_for_texts(MESSAGES, [f'said "{text}"'])


def test_quotes_within_text_are_searched(open_search, browser):
    open_search()
    for text in ['"user":"ann"', '"GET /" 200', '""', '"open']:
        assert call_function(browser, "search/query_input", "splitInput", text)["text"] == text


@pytest.mark.parametrize("text, quoted", [("5d41402abc4b2a76", '"5d41402abc4b2a76"'),
                                          ('C:\\new "x"', r'"C:\\new \"x\""')])
def test_filters_after_a_text_search_keep_the_input_readable(cluster, open_search, browser, text, quoted):
    insert_lines(cluster, [{"service": service, "host": host, "message": text} for service in "ab" for host in "cd"]
                 + [{"service": "a", "host": "c", "message": "other"}])
    open_search(query=text)
    browser.click_element('#fields [data-label="host"] summary')
    browser.click_element('#fields [title="Only c"]')
    browser.wait_for_texts("#total", ["2 lines"])
    assert browser.get_url_parameters()["query"] == f'{quoted} | host="c"'
    browser.click_element('#fields [title="Only a"]')
    browser.wait_for_texts(MESSAGES, [text])
    assert browser.get_url_parameters()["query"] == f'{quoted} {{service="a"}} | host="c"'


@pytest.mark.parametrize("query, position, marked", [
    ('|= "é" |= oops', "line 1, column 11", "oops"), ('|= "a"\n  |= oops', "line 2, column 6", "oops"),
    ('"5d41402abc4b2a76" | json |= oops', "line 1, column 30", "oops"),
    ('"text" {a="b", c=oops} | json', "line 1, column 18", "oops} | json"),
    ("# note\nsum(rate({}[1s])) by oops", "line 2, column 22", "oops")])
def test_the_position_of_an_error_refers_to_the_input(open_search, browser, query, position, marked):
    open_search(query=query, since="30d")
    browser.wait_for_texts("#notice mark", [marked])
    assert position in browser.get_texts("#notice")[0]


def test_a_level_that_no_line_can_have_gets_a_hint(cluster, open_search, browser):
    insert_lines(cluster, [{"service": "spelled", "level": "ERROR", "message": "failed"}])
    for query in ['{service="spelled", level="ERROR"}', '{service="spelled"} | level=~"Warning|ERR"']:
        open_search(query=query)
        browser.click_element("#hint button")
        browser.wait_for_texts(MESSAGES, ["failed"])
        assert browser.get_texts("#hint") == [""]
    for query in ['{} | json | level="ERROR"', '{} |= `level="ERROR"`', '{log_level="ERROR"}', '{level="AUDIT"}']:
        assert call_function(browser, "search/query_input", "normalizeLevels", query) == query
    assert call_function(browser, "search/query_input", "suggestQuery", "{pod}") == '{pod!=""}'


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


@pytest.mark.parametrize("start, end, first_day", [("23:50", "00:10", 7), ("2027-01-03 23:50", "00:10", 3),
                                                   ("23:50", "2027-01-03 00:10", 2)])
def test_a_range_of_times_of_day_may_span_midnight(open_search, browser, start, end, first_day):
    open_search(start="2027-01-08 10:00", end="2027-01-08 11:00")
    browser.replace_text("#start", start)
    browser.replace_text("#end", end, Keys.ENTER)
    assert browser.get_url_parameters() == {"start": f"2027-01-0{first_day}T23:50:00.000Z",
                                            "end": f"2027-01-0{first_day + 1}T00:10:00.000Z"}
