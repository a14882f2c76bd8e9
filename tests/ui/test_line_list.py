"""How the search page lays out lines, and follows new ones."""

import pytest
from local_cluster import LocalCluster, make_lines
from search_helpers import MESSAGES, insert_lines

BASE_PORT = 20550


@pytest.fixture(scope="module")
def cluster(tmp_path_factory):
    with LocalCluster(tmp_path_factory.mktemp("lines"), BASE_PORT, ["--shards", "1"],
                      ["--part-interval", "20ms"]) as cluster:
        yield cluster


def evaluate_elements(browser, selector, expression):
    return browser.run_script(f"return [...document.querySelectorAll(arguments[0])].map((node) => {expression})",
                              selector)


def test_similar_service_names_can_be_told_apart(cluster, open_search, browser):
    services = [f"{prefix}-{region}-1" for prefix in ("payment-service", "p" * 90) for region in ("eu-west", "us-east")]
    insert_lines(cluster, [{"service": service, "message": "similar"} for service in services])
    open_search(query="similar", direction="forward")
    browser.wait_for_texts(MESSAGES, ["similar"] * 4)
    assert browser.get_texts(".line .service")[:2] == services[:2]
    for selector in (".line .service", '#fields [data-label="service"] .include'):
        browser.find_element(selector)
        assert len(set(browser.get_texts(selector))) == 4
        assert evaluate_elements(browser, selector, "node.scrollWidth - node.clientWidth") == [0] * 4


def test_a_column_has_a_heading_and_keeps_the_scroll_position(cluster, open_search, browser):
    insert_lines(cluster, [{"service": "columns", "message": "x", "host": f"web-{index}"} for index in range(150)])
    open_search(query='{service="columns"}', direction="forward")
    browser.click_element(".line:nth-child(100) summary")
    button = browser.find_element('[aria-label="Show or hide as a column: host"]')
    browser.run_script("arguments[0].scrollIntoView({block: 'center'})", button)
    scroll_positions = evaluate_elements(browser, "#scroller", "node.scrollTop")
    button.click()
    browser.wait_for_texts(".line[open] .column", ["web-99"])
    assert evaluate_elements(browser, "#scroller", "node.scrollTop") == scroll_positions != [0]
    assert browser.get_texts("#line-headings > *") == ["time", "level", "service", "host ×", "message"]
    heading_offsets, cell_offsets = (evaluate_elements(browser, selector, "node.getBoundingClientRect().left")
                                     for selector in ("#line-headings > *", ".line[open] summary > *"))
    assert heading_offsets == pytest.approx(cell_offsets, abs=1)
    browser.click_button("host ×")
    assert browser.get_texts(".column") == [] and "column" not in browser.get_url_parameters()


def test_a_late_match_is_highlighted_on_the_screen(cluster, open_search, browser):
    fields = {f"field_{index}": index for index in range(30)}
    insert_lines(cluster, [{"message": "x" * offset + " needle " + "y" * 3000} for offset in (400, 1997, 50_000)]
                 + [{"message": "in a field", **fields, "last": "z" * 5000 + " needle"}])
    open_search(query="NEEDLE")
    browser.wait_for_texts("#lines mark", ["needle"] * 4)
    assert max(evaluate_elements(browser, "#lines mark", "node.getBoundingClientRect().right")) < 1400
    browser.click_element(".line summary")
    browser.wait_for_texts(".field-value mark", ["needle"])


def test_a_line_without_a_message_shows_its_fields(cluster, open_search, browser):
    insert_lines(cluster, [{"service": "audit", "action": "login", "user": {"name": "ann"}}])
    open_search(query='{service="audit"} |= "login"')
    browser.wait_for_texts(".line .content", ["action=login user.name=ann"])
    assert len(set(evaluate_elements(browser, "body, .inline-fields", "getComputedStyle(node).color"))) == 1


def test_copying_works_without_the_clipboard_interface(cluster, open_search, browser):
    insert_lines(cluster, [{"service": "copied", "message": "first\nsecond"}])
    open_search(query='{service="copied"}')
    browser.run_script("Object.defineProperty(navigator, 'clipboard', {value: undefined, configurable: true})")
    browser.click_element(".line summary")
    browser.click_button("Copy message")
    browser.run_script("delete navigator.clipboard")
    assert browser.read_clipboard() == "first\nsecond"


def test_live_leaves_no_silent_gap_after_a_stop_or_a_pause(cluster, open_search, browser):
    def wait_for_lines(first_index, end_index):
        browser.wait_for_substring("#progress", "Live")
        browser.wait_for_texts(MESSAGES, [f"line {index}" for index in reversed(range(first_index, end_index))])

    cluster.run_command("insert", stdin=make_lines("live", 5))
    open_search(query='{service="live"}', live="true")
    wait_for_lines(0, 5)
    browser.click_element("#live")
    cluster.run_command("insert", stdin=make_lines("live", 300, 5))
    browser.click_element("#live")
    wait_for_lines(0, 305)
    browser.click_button("Pause")
    cluster.run_command("insert", stdin=make_lines("live", 800, 305))
    browser.wait_for_texts("#progress", ["Paused"])
    assert len(browser.get_texts(MESSAGES)) == 305
    browser.click_button("Resume")
    wait_for_lines(105, 1105)
    assert "only the newest 1,000" in browser.get_texts("#progress")[0]


def test_live_jumps_over_a_backlog_to_the_newest_lines(cluster, open_search, browser):
    open_search(query='{service="backlog"}', live="true")
    browser.wait_for_substring("#progress", "Live")
    browser.click_button("Pause")
    cluster.run_command("insert", stdin=make_lines("backlog", 20_500))
    browser.wait_for_texts("#progress", ["Paused"])
    browser.run_script("""
        window.newestMessages = [];
        new MutationObserver(() => newestMessages.push(document.querySelector("#lines .message").textContent))
          .observe(document.getElementById("lines"), {childList: true});""")
    browser.click_button("Resume")
    browser.find_element(MESSAGES)
    assert browser.run_script("return newestMessages") == ["line 20499"]
    assert browser.get_texts(MESSAGES) == [f"line {index}" for index in range(20_499, 19_499, -1)]
    browser.wait_for_texts("#total", ["20,500 lines in the last 1h"])


def test_live_says_that_it_is_behind_while_it_reads_large_lines(cluster, open_search, browser):
    open_search(query='{service="large"}', live="true")
    browser.wait_for_substring("#progress", "Live")
    browser.click_button("Pause")
    insert_lines(cluster, [{"service": "large", "message": f"{index} " + "x" * 200_000} for index in range(100)])
    browser.wait_for_texts("#progress", ["Paused"])
    browser.click_button("Resume")
    browser.wait_for_substring("#progress", "Jump to the newest lines")
    browser.wait_for_texts("#progress", ["Live · 100 lines shown"])


@pytest.mark.parametrize("width, height", [(844, 340), (390, 750), (1440, 860)])
def test_lines_and_fields_are_reachable_on_any_screen(cluster, open_search, browser, width, height):
    service = f"screen-{width}"
    insert_lines(cluster, [{"service": service, "level": "warn", "message": "x"}] * 100)
    browser.set_viewport(width, height)
    try:
        open_search(query=f'{{service="{service}"}}', start="now-1h")
        browser.wait_for_texts("#total", ["100 lines"])
        assert 200 <= evaluate_elements(browser, "#scroller", "node.clientHeight")[0] < height
        if width < 640:
            browser.click_button("Fields")
        browser.click_element('#fields [title="Only warn"]')
        assert 'level="warn"' in browser.get_url_parameters()["query"]
    finally:
        browser.set_viewport(1440, 860)


def test_fields_update_during_live(cluster, open_search, browser):
    insert_lines(cluster, [{"service": "growing", "level": "info", "message": "x"}] * 2)
    open_search(query='{service="growing"}', live="true")
    browser.wait_for_texts('#fields [data-label="level"] .include', ["info"])
    insert_lines(cluster, [{"service": "growing", "level": "error", "message": "x", "region": "eu"}])
    browser.wait_for_texts('#fields [data-label="level"] .include', ["info", "error"])
    browser.click_element('#fields [data-label="region"] summary')
    browser.wait_for_texts('#fields [data-label="region"] .include', ["eu"])
