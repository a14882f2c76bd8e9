"""The search page in Chromium, against a live cluster."""

import json
import time
from datetime import datetime, timezone

import pytest
from local_cluster import LocalCluster, make_lines, wait_until
from search_helpers import MESSAGES, insert_lines
from selenium.webdriver import ActionChains, Keys

BASE_PORT = 20100
# Line N of the service "orders" has the timestamp START_SECONDS + N.
START_SECONDS = 1_700_000_003
ORDER_COUNT = 600
ORDERS = '{service="orders"}'
MARKUP = '<img src="/injected" onerror="window.isInjected = true"><script>window.isInjected = true</script>'


def format_time(offset_seconds):
    return datetime.fromtimestamp(START_SECONDS + offset_seconds, timezone.utc).isoformat(timespec="milliseconds")


def list_orders(indexes):
    return [f"order {index}" for index in indexes]


@pytest.fixture(scope="module")
def cluster(tmp_path_factory):
    with LocalCluster(tmp_path_factory.mktemp("search"), BASE_PORT, node_flags=["--part-interval", "100ms"]) as cluster:
        insert_lines(cluster, [{"timestamp": format_time(index), "service": "orders", "message": f"order {index}",
                                "level": "error" if index % 10 == 0 else "info", "pod": {"name": f"pod-{index % 3}"}}
                               for index in range(ORDER_COUNT)])
        yield cluster


@pytest.fixture
def open_orders(open_search, browser):
    def open_range(query=ORDERS, start=0, end=ORDER_COUNT, **parameters):
        open_search(query=query, start=format_time(start), end=format_time(end), **parameters)
        browser.find_element('#search-page[aria-busy="false"]')
    return open_range


def test_files_have_a_strict_policy_and_are_revalidated(cluster):
    page = cluster.send_request("GET", "/ui/")
    assert page.headers["Content-Type"].startswith("text/html")
    policy = page.headers["Content-Security-Policy"]
    assert "default-src 'none'" in policy and "unsafe" not in policy and "*" not in policy
    assert cluster.send_request("GET", "/ui/", headers={"If-None-Match": page.headers["ETag"]}).status == 304
    assert cluster.send_request("GET", "/ui/icon.svg", headers={"If-None-Match": page.headers["ETag"]}).status == 200
    assert cluster.send_request("GET", "/ui").headers["Location"] == "ui/"
    for path in ("/ui/missing.js", "/ui/CMakeLists.txt", "/ui/../README.md"):
        assert cluster.send_request("GET", path).status == 404


def test_root_leads_to_the_search_page_and_plain_text_is_searched(cluster, browser):
    insert_lines(cluster, [{"message": message} for message in ('Disk (sda) "FULL"', "disk sda full")])
    browser.open_page(cluster.get_process("node-1")["url"], "/")
    browser.find_element("#query:focus")
    browser.press_keys('(sda) "full"', Keys.ENTER)
    browser.wait_for_texts(MESSAGES, ['Disk (sda) "FULL"'])
    assert browser.get_texts("#lines mark") == ['(sda) "FULL"']


def test_scrolling_loads_every_line_once(open_orders, browser):
    open_orders()
    assert browser.get_texts(MESSAGES) == list_orders(range(599, 399, -1))

    def scroll_to_end():
        browser.run_script("document.getElementById('scroller').scrollTop = 1e9")
        return "No more lines" in browser.get_texts("#results-footer")[0]
    wait_until(scroll_to_end, "the last page is shown")
    assert browser.get_texts(MESSAGES) == list_orders(range(599, -1, -1))
    browser.click_element("#order")
    browser.wait_for_texts(MESSAGES, list_orders(range(200)))


@pytest.mark.parametrize("start, end", [(0, 600), (1, 590), (10, 11), (9.999, 20.001), (10, 10.001), (-864000, 300)])
def test_histogram_counts_exactly_the_lines_of_the_range(open_orders, browser, start, end):
    open_orders(ORDERS + " # a comment", start, end)
    indexes = [index for index in range(ORDER_COUNT) if start <= index < end]
    error_count = sum(index % 10 == 0 for index in indexes)
    level_counts = [error_count, len(indexes) - error_count]
    assert browser.get_texts("#total")[0].split()[0] == str(len(indexes))
    assert browser.get_texts("#legend b") == [str(count) for count in level_counts if count > 0]
    assert browser.get_texts('#chart rect[data-level="error"]')


def test_dragging_zooms_and_history_restores_each_search(open_orders, browser):
    open_orders()
    chart = browser.find_element("#chart svg")
    ActionChains(browser.driver).move_to_element(chart).click_and_hold().move_by_offset(200, 0).release().perform()
    parameters = browser.get_url_parameters()
    start, end = (datetime.fromisoformat(parameters[name]).timestamp() - START_SECONDS for name in ("start", "end"))
    assert 270 < start < 310 and 90 < end - start < 120
    zoomed_messages = list_orders(index for index in range(599, -1, -1) if start <= index < end)
    browser.wait_for_texts(MESSAGES, zoomed_messages)
    browser.wait_for_texts("#total", [f"{len(zoomed_messages)} lines"])
    browser.driver.back()
    browser.wait_for_texts("#total", ["600 lines"])
    browser.driver.forward()
    browser.wait_for_texts(MESSAGES, zoomed_messages)


def test_a_click_zooms_to_the_lines_that_the_bar_counts(open_orders, browser):
    open_orders()
    first_bar = browser.find_element('#chart rect[data-level="error"]')
    ActionChains(browser.driver).move_to_element(first_bar).click().perform()
    browser.wait_for_texts(MESSAGES, list_orders([1, 0]))


def test_field_filters_and_columns_are_in_the_url(open_orders, browser):
    open_orders()
    browser.click_element('#fields [data-label="pod_name"] summary')
    browser.click_element('#fields [title="Only pod-1"]')
    browser.wait_for_texts("#total", ["200 lines"])
    browser.click_element('#legend [title="Only error"]')
    browser.wait_for_texts(MESSAGES, list_orders(range(580, 0, -30)))
    assert browser.get_url_parameters()["query"] == '{service="orders", level="error"} | pod_name="pod-1"'
    browser.click_element(".line summary")
    browser.click_element('[aria-label="Show or hide as a column: pod_name"]')
    browser.driver.refresh()
    browser.wait_for_texts(".line .column", ["pod-1"] * 20)
    browser.click_element(".line summary")
    browser.click_element('[aria-label="Exclude this value: level"]')
    browser.wait_for_texts("#total", ["180 lines"])


def test_a_copied_link_has_a_fixed_range(open_search, browser):
    open_search(query=ORDERS, since="15m")
    browser.click_element("#share")
    browser.driver.get(browser.read_clipboard())
    parameters = browser.get_url_parameters()
    start, end = (datetime.fromisoformat(parameters[name]).timestamp() for name in ("start", "end"))
    assert parameters["query"] == ORDERS and end - start == 900 and abs(end - time.time()) < 300


def test_custom_range_is_validated_and_follows_the_time_zone(open_orders, browser):
    browser.driver.execute_cdp_cmd("Emulation.setTimezoneOverride", {"timezoneId": "Asia/Kolkata"})
    open_orders()
    browser.replace_text("#end", "yesterday", Keys.ENTER)
    assert "Expected a time" in browser.find_element("#end").get_property("validationMessage")
    browser.replace_text("#end", "2023-11-14 22:13:25", Keys.ENTER)
    browser.wait_for_texts(".line time", ["11-14 22:13:24.000", "11-14 22:13:23.000"])
    browser.click_element("#time-zone")
    browser.replace_text("#end", "2023-11-15 03:43:24", Keys.ENTER)
    browser.wait_for_texts(".line time", ["11-15 03:43:23.000"])
    browser.click_element("#time-zone")


def test_keyboard_reaches_lines_and_their_surroundings(open_orders, browser):
    open_orders('{service="orders", level="error"}', 0, 300)
    browser.press_keys("jjjk", Keys.ENTER)
    browser.wait_for_texts('[data-label="message"] .field-value', ["order 280"])
    browser.press_keys("c")
    browser.wait_for_texts("#context .message", list_orders(range(255, 306)))
    assert browser.get_texts(".target .message") == ["order 280"]
    browser.click_element(".context-lines > button")
    browser.wait_for_texts("#context .message", list_orders(range(230, 306)))
    browser.click_element("#context option:last-child")
    browser.wait_for_texts("#context .message", list_orders(range(205, 356, 3)))
    browser.press_keys(Keys.ESCAPE)
    browser.wait_for_texts("#context", [])
    browser.press_keys("]")
    browser.wait_for_texts(MESSAGES, list_orders(range(590, 290, -10)))
    browser.press_keys("/", Keys.END, ' |= "59"', Keys.ENTER)
    browser.wait_for_texts(MESSAGES, ["order 590"])


@pytest.mark.parametrize("direction, target_index", [("forward", 700), ("backward", 400)])
def test_surrounding_lines_of_a_repeated_line_among_many_with_one_timestamp(cluster, open_search, browser, direction,
                                                                            target_index):
    messages = ["retry" if index in (100, 400, 700, 1000) else f"step {index}" for index in range(1200)]
    cluster.run_command("insert", "--service", direction, stdin="\n".join(messages).encode())
    open_search(query=f'{{service="{direction}"}} |= "retry"', direction=direction)
    browser.wait_for_texts(MESSAGES, ["retry"] * 4)
    browser.press_keys("jjjc")
    browser.wait_for_texts("#context .message", messages[target_index - 25:target_index + 26])


def test_hostile_text_stays_text_and_filters_match_it(cluster, open_search, browser):
    value = '"} |= `x` \\ # $& \u202e\x1b[31m\n\U0001f4a5' + MARKUP
    insert_lines(cluster, [{"service": MARKUP, "level": MARKUP, "message": MARKUP + "\x1b[2J\u202eabc",
                            "kind": "hostile", MARKUP: value, "__proto__": {"polluted": True}, "nothing": None},
                           {"service": MARKUP, "message": "x" * 500_000, "kind": "hostile"}])
    open_search(query='{kind="hostile"} |= "<img"')
    browser.wait_for_texts(MESSAGES, [MARKUP + "\\u001b[2J\\u202eabc"])
    browser.click_element(".line summary")
    browser.click_element('.field-row[data-label^="_img"] button')
    browser.wait_for_texts("#total", ["1 line"])
    browser.click_element('#fields [data-label^="_img"] summary')
    browser.wait_for_substring('#fields [data-label^="_img"] .include', "\\u202e\\u001b[31m")
    browser.click_element(".line summary")
    browser.click_element('.field-row[data-label="nothing"] button')
    browser.wait_for_texts("#total", ["1 line"])
    browser.press_keys("jc")
    wait_until(lambda: len(browser.get_texts("#context .line")) == 2, "the surrounding lines are shown")
    assert max(map(len, browser.get_texts("#context .message"))) < 3000
    browser.press_keys(Keys.ESCAPE)
    for query, selector in [('sum by (service) (rate({kind="hostile"}[1h]))', "#lines td"),
                            ("{" + MARKUP, "#notice pre")]:
        browser.replace_text("#query", query, Keys.ENTER)
        browser.wait_for_substring(selector, "<script>")
    assert browser.run_script("return [window.isInjected, {}.polluted]") == [None, None]
    assert browser.get_texts("body script, img:not(.brand img)") == []


def test_policy_refuses_markup_and_other_origins(cluster, open_search, browser):
    open_search()
    error_name = browser.run_script("try { document.body.innerHTML = '<b>' } catch (error) { return error.name }")
    assert error_name == "TypeError"
    other_url = cluster.get_process("node-1")["url"] + "/ready"
    assert browser.run_script("return fetch(arguments[0], {mode: 'no-cors'}).then(() => 'sent', () => 'refused')",
                              other_url) == "refused"
    assert any("connect-src" in entry["message"] for entry in browser.driver.get_log("browser"))


def test_64_bit_integers_stay_exact(cluster, open_search, browser):
    fields = {"id": 2**63 - 1, "unsigned": 2**64 - 1, "nested": {"ids": [-2**63, 2**53 + 1]}, "text": "7"}
    insert_lines(cluster, [{"service": "numbers", "message": "neighbour", "id": 2**63 - 2},
                           {"service": "numbers", "message": "exact", **fields}])
    open_search(query='{service="numbers"}')
    browser.wait_for_texts(MESSAGES, ["exact", "neighbour"])
    assert f"id={2**63 - 1} " in browser.get_texts(".inline-fields")[0]
    browser.click_element(".line summary")
    browser.wait_for_texts('[data-label="nested_ids"] .field-value', [f"[{-2**63},{2**53 + 1}]"])
    browser.click_element(".copy-json")
    assert json.loads(browser.read_clipboard()).items() >= fields.items()
    browser.click_element('[aria-label="Only lines with this value: id"]')
    browser.wait_for_texts(MESSAGES, ["exact"])


def test_metric_query_is_charted(open_orders, browser):
    open_orders(f"sum by (level) (count_over_time({ORDERS}[10s]))", 10, 590)
    assert browser.get_texts("#lines td") == ['{level="info"}', "9", "9", "9", '{level="error"}', "1", "1", "1"]
    assert len(browser.get_texts("#chart path")) == 2


def test_errors_and_empty_results_are_explained(open_search, browser):
    open_search(query='{service="é"} |= timeout')
    browser.wait_for_substring("#notice", "The query is invalid")
    assert browser.get_texts("#notice mark") == ["timeout"]
    open_search(query=ORDERS, start="never")
    browser.wait_for_substring("#notice", "invalid time range")
    browser.click_element(".empty-state button")
    assert browser.get_url_parameters() == {"query": ORDERS, "since": "24h"}
    assert browser.get_texts("#notice") == [""]


def test_live_tail_neither_skips_nor_repeats_across_a_pause_and_a_restart(cluster, open_search, browser):
    def wait_for_lines(count):
        browser.wait_for_texts(MESSAGES, [f"line {index}" for index in reversed(range(count))])

    cluster.run_command("insert", stdin=make_lines("live", 5))
    open_search(query='{service="live"}')
    browser.click_element("#live")
    browser.wait_for_substring("#progress", "Live")
    wait_for_lines(5)
    browser.click_element(".line summary")
    cluster.run_command("insert", stdin=make_lines("live", 5, 5))
    browser.wait_for_substring("#progress", "Paused")
    wait_for_lines(5)
    browser.click_element(".line summary")
    wait_for_lines(10)
    cluster.kill_processes("node-0")
    browser.wait_for_substring("#progress", "Reconnecting")
    cluster.run_command("insert", stdin=make_lines("live", 5, 10))
    cluster.run_cluster_command("start", "node-0")
    wait_for_lines(15)
    browser.wait_for_texts("#total", ["15 lines"])
