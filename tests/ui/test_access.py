"""Tokens and tenants in the web UI, on a secured cluster."""

import signal

import pytest
from local_cluster import LocalCluster, wait_until
from search_helpers import MESSAGES, insert_lines
from selenium.webdriver import Keys

BASE_PORT = 20600
BOUND_TOKEN = "token-of-two-tenants"


@pytest.fixture(scope="module")
def cluster(tmp_path_factory):
    with LocalCluster(tmp_path_factory.mktemp("access"), BASE_PORT, ["--secure", "--shards", "1"],
                      ["--part-interval", "20ms"]) as cluster:
        for path in cluster.directory.glob("config/**/tokens.toml"):
            path.write_text(f'{path.read_text()}\n[[tokens]]\nsecret = "{BOUND_TOKEN}"\nrights = ["query"]\n'
                            'tenants = ["team-a", "team-b"]\n')
        cluster.send_signal(signal.SIGHUP, "node-0")
        headers = {"Authorization": f"Bearer {BOUND_TOKEN}"}
        wait_until(lambda: cluster.send_request("GET", "/api/v1/status", headers=headers).status == 403,
                   "the bound token is loaded")
        for tenant in ("default", "team-a", "team-b"):
            insert_lines(cluster, [{"message": f"line of {tenant}"}], "--tenant", tenant, "--ca-file",
                         cluster.directory / "config/ca.pem", WINTRAIL_TOKEN=cluster.read_token("insert"))
        yield cluster


@pytest.fixture(autouse=True)
def remove_token(browser):
    yield
    browser.run_script("sessionStorage.clear()")


def test_token_dialog_explains_a_refusal_and_returns_after_a_sign_out(cluster, open_search, browser):
    token = cluster.read_token("query")
    open_search()
    for refused_token, expected_problem in [("wrong", "does not know this token"),
                                            (cluster.read_token("insert"), "lacks the query right")]:
        browser.replace_text("#token", refused_token, Keys.ENTER)
        browser.wait_for_substring("#token-problem", expected_problem)
        assert "Authorization" not in browser.get_texts("#token-problem")[0]
    browser.replace_text("#token", token, Keys.ENTER)
    browser.wait_for_texts(MESSAGES, ["line of default"])
    browser.find_element('#search-page[aria-busy="false"]')
    assert token not in browser.driver.current_url
    browser.run_script("addEventListener('pagehide', (event) => sessionStorage.setItem('isCached', event.persisted))")
    browser.click_element("nav a:last-child")
    browser.wait_for_substring("#nodes", "node-2")
    assert browser.run_script("return sessionStorage.isCached") == "true"
    browser.click_element("#sign-out")
    browser.find_element("#token")
    assert token not in browser.run_script("return JSON.stringify([sessionStorage, localStorage])")
    browser.driver.back()
    browser.find_element("#search-page ~ dialog #token")
    assert browser.get_texts(MESSAGES) == []


def test_the_tenant_stays_in_links_and_in_the_history(cluster, open_search, browser):
    open_search()
    browser.replace_text("#token", cluster.read_token("query"), Keys.ENTER)
    browser.wait_for_texts(MESSAGES, ["line of default"])
    browser.replace_text("#tenant", "team-b", Keys.ENTER)
    browser.wait_for_texts(MESSAGES, ["line of team-b"])
    browser.click_element("nav a:last-child")
    browser.click_element("#shard-0")
    browser.driver.refresh()
    browser.click_element("nav a:first-child")
    browser.wait_for_texts(MESSAGES, ["line of team-b"])
    browser.click_element("#live")
    browser.click_element("#share")
    browser.driver.get(browser.read_clipboard())
    browser.wait_for_texts(MESSAGES, ["line of team-b"])
    browser.replace_text("#tenant", "チーム", Keys.ENTER)
    browser.wait_for_substring("#notice", "invalid tenant")
    browser.driver.back()
    browser.wait_for_texts(MESSAGES, ["line of team-b"])


def test_a_bound_token_searches_its_tenants_without_the_status(open_search, browser):
    open_search()
    browser.replace_text("#token", BOUND_TOKEN, Keys.ENTER)
    browser.wait_for_texts(MESSAGES, ["line of team-a"])
    browser.replace_text("#tenant", "default", Keys.ENTER)
    browser.wait_for_substring("#notice", 'not bound to tenant "default"')
    browser.replace_text("#tenant", "team-b", Keys.ENTER)
    browser.wait_for_texts(MESSAGES, ["line of team-b"])
    assert browser.get_texts("#token, #health:not([hidden])") == []
    browser.click_element("nav a:last-child")
    browser.wait_for_substring("#notice", "This token cannot see the cluster")
    browser.click_element("#notice a")
    browser.wait_for_texts(MESSAGES, ["line of team-b"])


def test_patterns_and_changes_show_only_the_tenants_of_a_bound_token(open_search, browser):
    open_search(view="patterns")
    browser.replace_text("#token", BOUND_TOKEN, Keys.ENTER)
    browser.wait_for_texts(".pattern", ["line of team-a"])
    browser.click_button("Changes")
    browser.wait_for_substring(".patterns", "The earlier period has no lines")
    browser.replace_text("#tenant", "default", Keys.ENTER)
    browser.wait_for_substring("#notice", 'not bound to tenant "default"')
    assert browser.get_texts(".patterns") == []
    browser.replace_text("#tenant", "team-b")
    browser.click_button("Patterns")
    browser.wait_for_texts(".pattern", ["line of team-b"])
    browser.click_element("#sign-out")
    browser.wait_for_texts(".patterns", [])


def test_a_narrow_screen_shows_the_patterns_and_the_whole_header(cluster, open_search, browser):
    browser.set_viewport(390, 800)
    try:
        open_search(view="patterns")
        browser.replace_text("#token", cluster.read_token("query"), Keys.ENTER)
        browser.wait_for_texts(".pattern", ["line of default"])
        browser.run_script("document.getElementById('time-zone').textContent = 'Local (America/Los_Angeles)'")
        for selector in (".pattern", "#sign-out"):
            bounds = browser.find_element(selector).rect
            assert bounds["x"] + bounds["width"] <= 390, selector
    finally:
        browser.set_viewport(1440, 860)
