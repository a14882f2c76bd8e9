"""The values, steps and time range of metric charts, and the range of links and of the form."""

import time
from datetime import datetime

import pytest
from local_cluster import LocalCluster
from search_helpers import insert_lines
from selenium.webdriver import Keys

BASE_PORT = 11200
START_SECONDS = 1_700_000_000


@pytest.fixture(scope="module")
def cluster(tmp_path_factory):
    with LocalCluster(tmp_path_factory.mktemp("charts"), BASE_PORT, ["--shards", "1"],
                      ["--part-interval", "20ms"]) as cluster:
        yield cluster


def test_a_small_ratio_keeps_its_digits(cluster, open_search, browser):
    insert_lines(cluster, [{"timestamp": START_SECONDS, "service": "ratio", "level": "info" if index else "error"}
                           for index in range(30_000)])
    open_search(query='sum(rate({service="ratio", level="error"}[1m])) / sum(rate({service="ratio"}[1m]))',
                start=START_SECONDS - 600, end=START_SECONDS + 30)
    browser.wait_for_texts("#lines td.numeric", ["0.0000333", "–", "0.0000333"])


@pytest.mark.parametrize("query, expected_minimum", [
    ("sum(count_over_time({SELECTOR}[10s]))", "0"), ("rate({SELECTOR}[10s])", "0"),
    ("sum(rate({SELECTOR}[10s])) * 60", "–"), ("max_over_time({SELECTOR} | unwrap took [10s])", "–"),
    ("sum(count_over_time({SELECTOR}[1h]))", "1")])
def test_empty_windows_count_for_the_minimum(cluster, open_search, browser, query, expected_minimum):
    service = f"gaps-{time.time_ns()}"
    insert_lines(cluster, [{"timestamp": START_SECONDS + offset, "service": service, "message": "x", "took": 7}
                           for offset in (0, 300)])
    open_search(query=query.replace("SELECTOR", f'service="{service}"'), start=START_SECONDS, end=START_SECONDS + 600)
    browser.wait_for_texts("#lines td:nth-child(3)", [expected_minimum])


def test_the_step_is_shown_exactly(open_search, browser):
    open_search(query="sum(rate({}[90s]))", since="24h")
    browser.wait_for_texts("#progress", ["Step 1m30s"])


def test_omitted_infinite_samples_are_reported(cluster, open_search, browser):
    insert_lines(cluster, [{"timestamp": START_SECONDS, "service": "infinite"}])
    open_search(query='sum(rate({service="infinite"}[1s])) / 0', start=START_SECONDS - 600, end=START_SECONDS + 600)
    browser.wait_for_substring("#progress", "omitted 1 sample whose value is NaN or infinite")


@pytest.mark.parametrize("length_seconds", [3600, 3604])
def test_steps_count_exactly_the_lines_of_the_range(cluster, open_search, browser, length_seconds):
    service = f"bounds-{length_seconds}"
    offsets = {"before": -1, "first": 0, "last": length_seconds - 1, "after": length_seconds}
    insert_lines(cluster, [{"timestamp": START_SECONDS + offset, "service": service, "line": name}
                           for name, offset in offsets.items()])
    open_search(query=f'sum by (line) (count_over_time({{service="{service}"}}[10s]))', start=START_SECONDS,
                end=START_SECONDS + length_seconds)
    browser.wait_for_texts("#lines td:first-child", ['{line="last"}', '{line="first"}'])
    assert browser.get_texts("#legend") == [""]


@pytest.mark.parametrize(("query", "expected"), [
    ('sum(rate({service="NAME"}[10s]))', "0.1"), ('sum(count_over_time({service="NAME"}[10s])) / 10', "0.1"),
    ('absent_over_time({service="NAME"}[10s]) or vector(0)', "0")])
def test_a_short_first_step_does_not_change_a_rate_or_an_absence(cluster, open_search, browser, query, expected):
    service = f"steady-{len(query)}"
    insert_lines(cluster, [{"timestamp": START_SECONDS + 10 * index, "service": service} for index in range(-5, 250)])
    start = START_SECONDS + (0 if "rate" in query else 1)
    open_search(query=f"max({query.replace('NAME', service)})", start=start, end=start + 2402)
    browser.wait_for_texts("#lines td.numeric", [expected] * 3)
    browser.wait_for_substring("#legend", "reach back to")


def test_a_window_that_is_longer_than_the_step_names_its_earliest_time(open_search, browser):
    open_search(query="sum(rate({}[1h]))", start="2027-01-08 10:00", end="2027-01-08 11:00")
    browser.wait_for_substring("#legend", "reach back to 2027-01-08 09:00:15")


def test_a_link_copied_in_live_has_a_fixed_range(open_search, browser):
    open_search(since="15m", live="true")
    browser.click_element("#share")
    browser.driver.get(browser.read_clipboard())
    parameters = browser.get_url_parameters()
    assert parameters.keys() == {"start", "end"}
    start, end = (datetime.fromisoformat(parameters[name]).timestamp() for name in ("start", "end"))
    assert end - start == 900 and abs(end - time.time()) < 300


def test_live_counts_the_lines_that_it_shows_after_the_end_of_a_fixed_range(cluster, open_search, browser):
    open_search(query='{service="fixed"}', start=int(time.time()) - 60, end=int(time.time()) - 30, live="true")
    insert_lines(cluster, [{"service": "fixed", "message": "new"}])
    browser.wait_for_texts("#total", ["1 line"])


def test_resubmitting_keeps_a_range_in_the_repeated_hour_of_daylight_saving_time(open_search, browser):
    browser.driver.execute_cdp_cmd("Emulation.setTimezoneOverride", {"timezoneId": "America/New_York"})
    bounds = {"start": "2025-11-02T05:10:00.000Z", "end": "2025-11-02T06:40:00.000Z"}
    open_search(**bounds)
    browser.click_element("#time-zone")
    browser.replace_text("#query", "text", Keys.ENTER)
    browser.click_element("#time-zone")
    assert browser.get_url_parameters() == {"query": "text", **bounds}
