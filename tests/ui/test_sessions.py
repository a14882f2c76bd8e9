"""What stays on a page after a sign-out, or after a change of the token or the tenant."""

import signal

import pytest
from local_cluster import LocalCluster, wait_until
from search_helpers import MESSAGES, insert_lines
from selenium.webdriver import Keys

BASE_PORT = 11000
CLUSTER_PAGE = "/ui/cluster.html"
REVOCABLE_TOKEN = "token-that-is-revoked"
TEAM_TOKEN = "token-of-tenant-team-b"


def reload_tokens(cluster, token, expected_status):
    cluster.send_signal(signal.SIGHUP, "node-0")
    headers = {"Authorization": f"Bearer {token}"}
    wait_until(lambda: cluster.send_request("GET", "/api/v1/fields", headers=headers).status == expected_status,
               "the token file is reloaded")


def revoke_token(cluster):
    for path in cluster.directory.glob("config/**/tokens.toml"):
        path.write_text(path.read_text().replace(REVOCABLE_TOKEN, "token-that-replaces-it"))
    reload_tokens(cluster, REVOCABLE_TOKEN, 401)


@pytest.fixture
def cluster(tmp_path):
    with LocalCluster(tmp_path, BASE_PORT, ["--secure", "--shards", "1"], ["--part-interval", "20ms"]) as cluster:
        for path in cluster.directory.glob("config/**/tokens.toml"):
            path.write_text(f'{path.read_text()}\n[[tokens]]\nsecret = "{REVOCABLE_TOKEN}"\nrights = ["query"]\n'
                            f'[[tokens]]\nsecret = "{TEAM_TOKEN}"\nrights = ["query"]\ntenants = ["team-b"]\n')
        reload_tokens(cluster, TEAM_TOKEN, 200)
        for tenant in ("default", "team-b"):
            insert_lines(cluster, [{"message": f"line of {tenant}", "host": "web"}], "--tenant", tenant, "--ca-file",
                         cluster.directory / "config/ca.pem", WINTRAIL_TOKEN=cluster.read_token("insert"))
        yield cluster


@pytest.fixture
def shared_browser():
    """Each test has its own session storage and history."""
    from browser import Browser
    with Browser() as instance:
        yield instance


def sign_in(browser, token):
    browser.replace_text("#token", token, Keys.ENTER)
    browser.find_element("#sign-out")


def test_surrounding_lines_close_when_the_history_changes_the_tenant(open_search, browser):
    open_search()
    sign_in(browser, REVOCABLE_TOKEN)
    browser.wait_for_texts(MESSAGES, ["line of default"])
    browser.replace_text("#tenant", "team-b", Keys.ENTER)
    browser.wait_for_texts(MESSAGES, ["line of team-b"])
    browser.click_element(".line summary")
    browser.click_button("Surrounding lines")
    browser.wait_for_texts("#context .message", ["line of team-b"])
    browser.driver.back()
    browser.wait_for_texts(MESSAGES, ["line of default"])
    assert browser.get_texts("#context") == []


def test_editing_the_tenant_removes_the_lines_of_the_previous_one(open_search, browser):
    open_search(live="true")
    sign_in(browser, REVOCABLE_TOKEN)
    browser.wait_for_texts(MESSAGES, ["line of default"])
    browser.replace_text("#tenant", "team-b")
    assert browser.get_texts(f"{MESSAGES}, #fields details, #chart svg") == []
    browser.press_keys(Keys.ENTER)
    browser.wait_for_texts(MESSAGES, ["line of team-b"])


def test_live_does_not_keep_the_lines_of_a_revoked_token(cluster, open_search, browser):
    open_search(live="true")
    sign_in(browser, REVOCABLE_TOKEN)
    browser.wait_for_texts(MESSAGES, ["line of default"])
    revoke_token(cluster)
    browser.find_element("#token")
    assert browser.get_texts(MESSAGES) == []
    browser.find_element('#health[data-health="unknown"]:not([hidden])')
    sign_in(browser, TEAM_TOKEN)
    browser.wait_for_texts(MESSAGES, ["line of team-b"])


def test_cluster_page_shows_no_health_after_its_token_is_revoked(cluster, browser):
    browser.open_page(cluster.get_process("node-0")["url"], CLUSTER_PAGE)
    sign_in(browser, REVOCABLE_TOKEN)
    browser.wait_for_texts("#verdict", ["healthy"])
    revoke_token(cluster)
    browser.find_element("#token")
    assert browser.driver.title == "Cluster status unknown · Wintrail"
    assert browser.get_texts("#verdict, #nodes td") == []
    cluster.kill_processes("node-1", "node-2")
    sign_in(browser, cluster.read_token("query"))
    browser.wait_for_texts("#verdict", ["unavailable"])


@pytest.mark.parametrize("path, selector", [("/ui/", MESSAGES), (CLUSTER_PAGE, "#nodes td")])
def test_sign_out_clears_the_page_while_the_node_is_paused(cluster, browser, path, selector):
    browser.open_page(cluster.get_process("node-0")["url"], path)
    sign_in(browser, REVOCABLE_TOKEN)
    browser.find_element(selector)
    cluster.send_signal(signal.SIGSTOP, "node-0")
    try:
        # One script, because the driver would wait for a navigation that the click starts.
        assert browser.run_script("document.getElementById('sign-out').click();"
                                  "return document.querySelectorAll(arguments[0]).length", selector) == 0
    finally:
        cluster.send_signal(signal.SIGCONT, "node-0")
    sign_in(browser, REVOCABLE_TOKEN)
    browser.find_element(selector)


@pytest.mark.parametrize("follows_link", [True, False])
def test_sign_out_on_another_node_also_covers_the_history(cluster, open_search, browser, follows_link):
    other_url = cluster.get_process("node-1")["url"]
    browser.origins.add(other_url)
    open_search()
    sign_in(browser, cluster.read_token("query"))
    browser.wait_for_texts(MESSAGES, ["line of default"])
    if follows_link:
        browser.click_element("nav a:last-child")
        browser.wait_for_texts("#verdict", ["healthy"])
        cluster.kill_processes("node-0")
        browser.wait_for_texts("#notice a", ["node-1", "node-2"])
        browser.click_element("#notice a")
        cluster.run_cluster_command("start", "node-0")
    else:
        browser.open_page(other_url)
    sign_in(browser, cluster.read_token("query"))
    browser.click_element("#sign-out")
    browser.find_element("#token")
    browser.driver.back()
    wait_until(lambda: not browser.driver.current_url.startswith(other_url), "the page of node-0 is shown")
    browser.find_element("#token")
    assert browser.get_texts(f"{MESSAGES}, #verdict") == []
