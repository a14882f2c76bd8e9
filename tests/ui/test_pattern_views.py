"""The patterns and changes of the search page."""

import re

import pytest
from local_cluster import LocalCluster, wait_until
from search_helpers import MESSAGES, insert_lines

BASE_PORT = 11500
START_SECONDS = 1_700_003_700
RANGE = {"start": START_SECONDS, "end": START_SECONDS + 900}
MARKUP = '<img src=x onerror="alert(1)"> `tick` \u202e saved'


def make_lines(start_seconds, count, message, length=900, **fields):
    return [{"timestamp": start_seconds + index * length // count, "service": "api", "level": "info",
             "message": message.format(index), "version": f"1.{index % 4}", **fields} for index in range(count)]


@pytest.fixture(scope="module")
def cluster(tmp_path_factory):
    with LocalCluster(tmp_path_factory.mktemp("patterns"), BASE_PORT, ["--shards", "2"],
                      ["--part-interval", "20ms"]) as cluster:
        for start_seconds in (START_SECONDS - 3600, START_SECONDS):
            insert_lines(cluster, make_lines(start_seconds, 600, "order {} paid")
                         + make_lines(start_seconds, 3, MARKUP))
        insert_lines(cluster, make_lines(START_SECONDS - 3600, 90, "backup {} done"))
        insert_lines(cluster, make_lines(START_SECONDS + 600, 60, "pool exhausted after {} ms", 300,
                                         level="error", version="2.0"))
        yield cluster


def test_each_pattern_has_a_count_a_chart_and_one_click_to_its_lines(open_search, browser):
    open_search(query='{service="api"} # note', **RANGE)
    browser.click_button("Patterns")
    browser.wait_for_texts(".pattern", [
        "order <_> paid", "pool exhausted after <_> ms", '<img src=<_> onerror="<_>"> `tick` \\u202e saved'])
    assert browser.get_texts(".patterns td:first-child") == ["600", "60", "3"]
    assert browser.get_url_parameters()["view"] == "patterns"
    assert len(browser.get_texts("tbody tr:nth-child(2) .sparkline rect")) == 20
    browser.click_element("tbody tr:nth-child(3) .pattern")
    browser.wait_for_texts(MESSAGES, 3 * [MARKUP.replace("\u202e", "\\u202e")])
    browser.wait_for_texts("#total", ["3 lines"])
    browser.driver.back()
    browser.wait_for_texts("#progress", ["3 patterns"])


def test_a_text_search_has_patterns_too(open_search, browser):
    open_search(query="EXHAUSTED", view="patterns", **RANGE)
    browser.wait_for_texts(".pattern", ["pool exhausted after <_> ms"])
    browser.click_element(".pattern")
    browser.wait_for_substring("#progress", "60 lines shown")
    open_search(query="absent", view="patterns", **RANGE)
    browser.wait_for_substring("#results-footer", "No matching lines")


def test_changes_lead_to_their_lines_in_the_period_that_has_them(open_search, browser):
    open_search(**RANGE)
    browser.find_element(MESSAGES)
    browser.run_script("document.activeElement.blur()")
    browser.press_keys("3")
    browser.wait_for_texts(".change", ["new", "stopped"])
    assert browser.get_texts(".pattern") == ["pool exhausted after <_> ms", "backup <_> done"]
    assert browser.get_texts("tbody .differences li") == ["version=2.0 100% of these lines, 0% of the others"]
    assert browser.get_texts("#field-differences button") == ["version=2.0"]
    for selector, total in [("tbody .differences button", "60 lines"), ("tbody tr:nth-child(2) .pattern", "90 lines")]:
        open_search(view="changes", **RANGE)
        browser.click_element(selector)
        browser.wait_for_texts("#total", [total])


def test_the_earlier_period_never_overlaps_the_range(open_search, browser):
    open_search(view="changes", query='{} |= "order"', **RANGE)
    browser.wait_for_substring(".patterns", "No pattern is new, has grown or has stopped.")
    browser.click_element('#compare option[value="24h"]')
    browser.wait_for_substring(".patterns", "The earlier period has no lines")
    assert browser.get_url_parameters()["compare"] == "24h"
    open_search(view="changes", compare="1h", since="24h")
    browser.wait_for_substring("#results-footer", "No matching lines in either period")
    assert browser.get_texts("#compare option") == [f"Against {offset} earlier" for offset in ("24h", "7d", "30d")]


def test_a_range_that_is_seconds_longer_than_the_offset_keeps_that_offset(open_search, browser):
    end = RANGE["end"]
    open_search(view="changes", start=end - 3602, end=end)
    browser.wait_for_texts(".change", ["new", "stopped"])
    assert browser.get_texts("#compare option:checked") == ["Against 1h earlier"]
    open_search(view="changes", compare="15m", start=end - 3600, end=end)
    browser.wait_for_substring(".patterns", "The range is longer than 15m, so it is compared with 1h earlier")


def test_a_grown_row_and_a_value_open_the_lines_that_they_count(cluster, open_search, browser):
    insert_lines(cluster, make_lines(START_SECONDS - 3600, 90, "retry {}", zone="a")
                 + make_lines(START_SECONDS, 90, "retry {}", zone="b")
                 + make_lines(START_SECONDS + 300, 300, "retry {}", 60, zone="b"), "--tenant", "grown")
    open_search(view="changes", tenant="grown", **RANGE)
    browser.wait_for_substring(".change-summary", "306 lines instead of about 6 since")
    assert "Field names come from the newest 300 lines" in browser.get_texts("#results-footer")[0]
    browser.click_element(".pattern")
    browser.wait_for_texts("#total", ["306 lines"])
    browser.driver.back()
    entry_text = browser.find_element("#field-differences li").text
    browser.click_element("#field-differences button")
    browser.wait_for_texts("#total", [re.search(r"\((\d+ lines)\)", entry_text)[1]])


def test_a_filter_that_leaves_no_other_lines_has_a_hint(open_search, browser):
    open_search(view="changes", query='{service="api", level="error"}', **RANGE)
    browser.click_button("Compare all lines of api")
    browser.wait_for_substring("tbody .differences", "version=2.0")


def test_a_control_applies_a_query_that_has_not_been_submitted(open_search, browser):
    open_search(**RANGE)
    browser.find_element(MESSAGES)
    browser.replace_text("#query", "exhausted")
    browser.click_button("Patterns")
    browser.wait_for_texts(".pattern", ["pool exhausted after <_> ms"])


def test_escapes_are_decoded_and_a_share_is_not_rounded_to_100_percent(cluster, open_search, browser):
    insert_lines(cluster, make_lines(START_SECONDS, 996, r"\u7528\u6237 {}") + make_lines(START_SECONDS, 4, "rare"),
                 "--tenant", "escapes")
    open_search(view="patterns", tenant="escapes", **RANGE)
    browser.wait_for_texts(".pattern", ["用户 <_>", "rare"])
    assert browser.get_texts(".patterns td:nth-child(2)") == [">99%", "0.4%"]


def test_back_restores_the_scroll_position(cluster, open_search, browser):
    insert_lines(cluster, [{"timestamp": START_SECONDS, "message": "a" + ";" * index} for index in range(100)],
                 "--tenant", "long")
    open_search(view="patterns", tenant="long", **RANGE)
    browser.click_element("tbody tr:nth-child(90) .pattern")
    browser.find_element(MESSAGES)
    browser.driver.back()
    wait_until(lambda: browser.run_script("return document.getElementById('scroller').scrollTop") > 1000,
               "the list is scrolled")
