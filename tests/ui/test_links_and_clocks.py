"""Which lines a relative range and a link select, whatever the clocks of the sender and the browser."""

import time

import pytest
from local_cluster import LocalCluster
from search_helpers import MESSAGES, insert_lines

BASE_PORT = 11400
START_SECONDS = 1_700_000_000


@pytest.fixture(scope="module")
def cluster(tmp_path_factory):
    with LocalCluster(tmp_path_factory.mktemp("links"), BASE_PORT, ["--shards", "1"],
                      ["--part-interval", "20ms"]) as cluster:
        yield cluster


@pytest.fixture(params=[-90, 7200])
def skewed_browser(browser, request):
    source = f"const getTrueTime = Date.now; Date.now = () => getTrueTime() + {request.param * 1000};"
    script = browser.driver.execute_cdp_cmd("Page.addScriptToEvaluateOnNewDocument", {"source": source})
    yield browser
    browser.driver.execute_cdp_cmd("Page.removeScriptToEvaluateOnNewDocument", script)


@pytest.mark.parametrize("parameters", [{"since": "15m"}, {"start": "now-15m"}, {"since": "15m", "live": "true"}])
def test_lines_that_are_dated_ahead_of_the_clock_are_found(cluster, open_search, browser, parameters):
    service = f"ahead-{time.time_ns()}"
    insert_lines(cluster, [{"timestamp": time.time() + 4.5, "service": service, "message": "ahead"}])
    open_search(query=f'{{service="{service}"}}', **parameters)
    browser.wait_for_texts(f"#total, {MESSAGES}", ["1 line", "ahead"])


def test_now_is_the_time_of_the_node(cluster, open_search, skewed_browser):
    service = f"skew-{time.time_ns()}"
    insert_lines(cluster, [{"timestamp": time.time() - age, "service": service, "message": message}
                           for message, age in [("too old", 340), ("old", 200), ("new", 2)]])
    for parameters in [{"since": "5m"}, {"start": "now-5m", "end": "now"}, {"since": "5m", "live": "true"}]:
        open_search(query=f'{{service="{service}"}}', **parameters)
        skewed_browser.wait_for_texts(f"#total, {MESSAGES}", ["2 lines", "new", "old"])
    open_search(query=f'sum(count_over_time({{service="{service}"}}[1h]))', since="5m")
    skewed_browser.wait_for_texts("#lines td:nth-child(2)", ["3"])


def test_the_total_of_live_matches_its_list(cluster, open_search, browser):
    open_search(query='{service="counted"}', live="true")
    browser.wait_for_texts("#total", ["0 lines"])
    for index, offset_seconds in enumerate([0, 3600, -7200], 1):
        insert_lines(cluster, [{"timestamp": time.time() + offset_seconds, "service": "counted", "level": "warn"}] * 5)
        browser.wait_for_texts(MESSAGES, [""] * 5 * index)
        assert browser.get_texts("#total, #legend b") == [f"{5 * index} lines", str(5 * index)]


@pytest.mark.parametrize("parameters", [{}, {"direction": "forward"}, {"live": "true"}])
def test_a_link_omits_lines_that_arrive_after_the_search(cluster, open_search, browser, parameters):
    service, now = f"traffic-{time.time_ns()}", time.time()
    insert_lines(cluster, [{"timestamp": now - 1, "service": service, "message": "shown"}])
    open_search(query=f'{{service="{service}"}}', **parameters)
    browser.wait_for_texts(f"#total, {MESSAGES}", ["1 line", "shown"])
    browser.click_element("#share")
    insert_lines(cluster, [{"timestamp": now + delay, "service": service, "message": "later"} for delay in (-0.5, 2)])
    browser.driver.get(browser.read_clipboard())
    browser.wait_for_texts(f"#total, {MESSAGES}", ["1 line", "shown"])


@pytest.mark.parametrize("button", ["#share", "#zoom-out", "#order", "#time-zone"])
def test_every_control_uses_an_edited_tenant(cluster, open_search, browser, button):
    for tenant in ("old", "new"):
        insert_lines(cluster, [{"timestamp": time.time() - 60, "service": button, "message": tenant}],
                     "--tenant", tenant)
    open_search(query=f'{{service="{button}"}}', tenant="old")
    browser.wait_for_texts(MESSAGES, ["old"])
    browser.replace_text("#tenant", "new")
    browser.click_element(button)
    if button == "#share":
        browser.driver.get(browser.read_clipboard())
    browser.wait_for_texts(MESSAGES, ["new"])
    browser.run_script("localStorage.clear()")


def test_a_link_means_what_its_parameters_say(cluster, open_search, browser):
    insert_lines(cluster, [{"timestamp": START_SECONDS - age, "service": "linked", "message": str(age)}
                           for age in (4000, 1000, 10, -10)])
    for parameters, expected in [({}, ["10", "1000"]), ({"since": "5m", "start": ""}, ["10"]),
                                 ({"live": "false", "partial": "false"}, ["10", "1000"]),
                                 ({"live": "0", "partial": "No", "direction": "FORWARD"}, ["1000", "10"])]:
        open_search(query='{service="linked"}', end=START_SECONDS, **parameters)
        browser.wait_for_texts(MESSAGES, expected)
        assert browser.get_texts('#notice *, #live[aria-pressed="true"]') == []
    open_search(partial="maybe")
    browser.wait_for_texts("#notice strong", ["The link's invalid parameter partial=maybe is ignored"])
