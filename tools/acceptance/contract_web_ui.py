"""docs/web-ui.md in headless Chromium, using only what the page documents: links, keys and visible text."""

import shutil
import signal
import time
import urllib.parse
from typing import Any

from selenium import webdriver
from selenium.webdriver.chrome.service import Service
from selenium.webdriver.common.keys import Keys

from harness import poll_until

from .batches import encode_lines, format_timestamp
from .local_cluster import LocalCluster
from .scenario import Environment, register_scenario

_MARKUP = "<img src=x onerror=\"document.title='changed'\"><b>bold</b>"


class _Browser:
    def __init__(self, environment: Environment, url: str) -> None:
        options: Any = webdriver.ChromeOptions()
        for flag in ["headless", "no-sandbox", "disable-gpu", "disable-quic", "no-first-run", "disable-sync",
                     "disable-background-networking", "disable-component-update", "window-size=1600,1200",
                     f"user-data-dir={environment.scratch_directory / 'browser'}"]:
            options.add_argument(f"--{flag}")
        options.accept_insecure_certs = True
        self.driver: Any = webdriver.Chrome(service=Service(shutil.which("chromedriver") or ""), options=options)
        self._url, self._recorder = url, environment.recorder

    def open_page(self, path: str, **parameters: str) -> None:
        self.driver.get(f"{self._url}{path}?{urllib.parse.urlencode(parameters)}".rstrip("?"))

    def press_keys(self, *keys: str) -> None:
        for key in keys:
            self.driver.switch_to.active_element.send_keys(key)

    def get_text(self) -> str:
        return str(self.driver.find_element("tag name", "body").text)

    def expect_text(self, subject: str, present: list[str], absent: tuple[str, ...] = ()) -> None:
        def list_mismatches() -> list[str]:
            text = self.get_text().lower()
            return [part for part in [*present, *absent] if (part.lower() in text) != (part in present)]

        poll_until(lambda: not list_mismatches(), 20)
        self._recorder.expect_equal("UI1", f"{subject} at {self.driver.current_url}: {self.get_text()[:500]!r}",
                                    list_mismatches(), [])


def _check_search(cluster: LocalCluster, browser: _Browser) -> None:
    now = time.time_ns() - 60 * 10**9
    cluster.insert(encode_lines([{"service": "bulk", "timestamp": format_timestamp(now)}] * 1234 + [
        {"service": "shop", "level": level, "message": message, "id": 2**63 - 1,
         "timestamp": format_timestamp(now + (index + 1) * 10**9)} for index, (level, message) in enumerate(
            [("info", "cart opened"), ("error", "Payment TIMEOUT"), ("warn", _MARKUP + "\x1b\u202e")])]))
    browser.open_page("/")
    browser.expect_text("all lines, their exact count, and markup as text",
                        ["cart opened", "1,237", _MARKUP, "\\u001b\\u202e"])
    browser.press_keys(Keys.ESCAPE, "/", "payment timeout", Keys.ENTER)
    browser.expect_text("a search in any letter case", ["Payment TIMEOUT"], ("cart opened",))
    browser.driver.back()
    browser.expect_text("the browser's history", ["cart opened"])
    browser.open_page("/ui/", query='{service="shop", level="error"}')
    browser.expect_text("a link", ["Payment TIMEOUT"], ("cart opened",))
    browser.press_keys("j", "c")
    browser.expect_text("surrounding lines", ["cart opened", _MARKUP])
    browser.open_page("/ui/", query='{service="shop"}', column="id")
    browser.expect_text("a column with a 64-bit number", [str(2**63 - 1)], ("9223372036854776000",))
    browser.open_page("/ui/", query="sum by (service) (count_over_time({}[1h]))")
    browser.expect_text("a metric query", ["bulk", "shop"], ("cart opened",))
    browser.open_page("/ui/", query='{service="shop"} | line_format "{{ js .id }}"')
    browser.expect_text("an unsupported function", ["js", "support"], ("cart opened",))


def _check_live_lines(cluster: LocalCluster, browser: _Browser) -> None:
    browser.open_page("/ui/", query='{service="live"}', live="true")
    time.sleep(2)
    for index in range(12):
        if index in (4, 8):
            cluster.run_cluster_command("stop" if index == 4 else "start", "node-0")
        cluster.insert(encode_lines([{"message": f"<{index}>"}]), node=1, service="live")
    browser.expect_text("live lines through a restart of the node", [f"<{index}>" for index in range(12)])
    cluster.expect_equal("UI1", "each live line once", [browser.get_text().count(f"<{index}>") for index in range(12)],
                         [1] * 12)


def _check_outage(cluster: LocalCluster, browser: _Browser) -> None:
    browser.open_page("/ui/cluster.html")
    browser.expect_text("the cluster page", ["healthy", "node-4"], ("degraded",))
    placement = next(shard["placement"] for shard in cluster.get_status()["shards"]
                     if "node-0" not in shard["placement"])
    cluster.send_signal(signal.SIGKILL, placement[0])
    browser.expect_text("one node down", ["degraded", "down"])
    cluster.send_signal(signal.SIGKILL, *placement[1:])
    browser.expect_text("a shard down", ["unavailable"])
    browser.open_page("/ui/")
    browser.expect_text("a search during the outage", ["Search what is available"], ("cart opened",))
    browser.driver.find_element("xpath", "//*[text()='Search what is available']").click()
    browser.expect_text("a partial search", ["shard"], ("Search what is available",))
    cluster.expect_equal("UI1", "the link of a partial search", "partial" in browser.driver.current_url, True)


@register_scenario
def use_web_ui(environment: Environment) -> None:
    cluster = LocalCluster(environment, "", "--nodes 5 --shards 10")
    browser = _Browser(environment, cluster.urls[0])
    for check in [_check_search, _check_live_lines, _check_outage]:
        check(cluster, browser)


@register_scenario
def sign_in_to_web_ui(environment: Environment) -> None:
    cluster = environment.create_deployment(3, 2)
    cluster.client.send("POST", cluster.urls[0], "/api/v1/insert", b"private line\n")
    browser = _Browser(environment, cluster.urls[0])
    for right, present, absent in [("insert", "token", "private line"), ("query", "private line", "sign in")]:
        browser.open_page("/")
        browser.expect_text("the request for a token", ["token"], ("private line",))
        browser.driver.find_element("css selector", "input[type=password]").send_keys(cluster.read_token(right),
                                                                                      Keys.ENTER)
        time.sleep(2)
        browser.expect_text(f"the {right} token", [present], (absent,))
    environment.recorder.expect_equal("UI1", "the token in cookies, local storage, the URL and session storage", [
        cluster.read_token("query") in browser.driver.execute_script(f"return JSON.stringify({source})")
        for source in ["document.cookie", "localStorage", "location.href", "sessionStorage"]], [False] * 3 + [True])
