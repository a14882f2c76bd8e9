"""Headless Chromium, with a record of the requests that its pages send and of the errors that they log."""

import json
import os
import shutil
import urllib.parse

from local_cluster import wait_until
from selenium import webdriver
from selenium.common.exceptions import StaleElementReferenceException
from selenium.webdriver.chrome.service import Service
from selenium.webdriver.common.by import By

CHROMIUM_FLAGS = ["--headless", "--disable-gpu", "--disable-quic", "--disable-dev-shm-usage", "--no-first-run",
                  "--disable-background-networking", "--disable-component-update", "--disable-sync",
                  "--disable-lcd-text",
                  # A request to another host is still recorded, but cannot leave the machine.
                  "--host-resolver-rules=MAP * ~NOTFOUND, EXCLUDE 127.0.0.1, EXCLUDE localhost"]


class Browser:
    """A context manager."""

    def __init__(self):
        options = webdriver.ChromeOptions()
        options.binary_location = shutil.which("chromium")
        for flag in CHROMIUM_FLAGS + (["--no-sandbox"] if os.geteuid() == 0 else []):
            options.add_argument(flag)
        options.accept_insecure_certs = True  # A secured cluster has its own certificate authority.
        options.set_capability("goog:loggingPrefs", {"browser": "SEVERE", "performance": "ALL"})
        self.driver = webdriver.Chrome(service=Service(shutil.which("chromedriver")), options=options)
        self.origins = set()
        self.set_viewport(1440, 860)

    def __enter__(self):
        return self

    def __exit__(self, *_):
        self.driver.quit()

    def set_viewport(self, width, height):
        self.driver.execute_cdp_cmd("Emulation.setDeviceMetricsOverride",
                                    {"width": width, "height": height, "deviceScaleFactor": 1, "mobile": False})

    def open_page(self, origin, path="/ui/", **parameters):
        self.origins.add(origin)
        self.driver.get(f"{origin}{path}?{urllib.parse.urlencode(parameters)}")

    def get_url_parameters(self):
        return dict(urllib.parse.parse_qsl(urllib.parse.urlsplit(self.driver.current_url).query))

    def run_script(self, script, *arguments):
        return self.driver.execute_script(script, *arguments)

    def get_texts(self, selector):
        return self.run_script("return [...document.querySelectorAll(arguments[0])].map((node) => node.textContent)",
                               selector)

    def wait_for_texts(self, selector, expected_texts):
        try:
            wait_until(lambda: self.get_texts(selector) == expected_texts, f"{selector} has the expected texts")
        except AssertionError:
            assert self.get_texts(selector) == expected_texts, self.get_texts("#notice")

    def wait_for_substring(self, selector, substring):
        wait_until(lambda: substring in "".join(self.get_texts(selector)), f"{selector} contains {substring!r}")

    def find_element(self, selector):
        wait_until(lambda: self.get_texts(selector), f"{selector} exists")
        return self.driver.find_element(By.CSS_SELECTOR, selector)

    def click_element(self, selector):
        def try_click():
            try:
                self.find_element(selector).click()
                return True
            except StaleElementReferenceException:  # The page refreshed it.
                return False
        wait_until(try_click, f"{selector} is clicked")

    def click_button(self, text):
        def find_buttons():
            return self.driver.find_elements(By.XPATH, f'//button[.="{text}"]')
        wait_until(find_buttons, f"the button {text!r} exists")
        find_buttons()[0].click()

    def press_keys(self, *keys):
        webdriver.ActionChains(self.driver).send_keys(*keys).perform()

    def replace_text(self, selector, *keys):
        element = self.find_element(selector)
        element.clear()
        element.send_keys(*keys)

    def read_clipboard(self):
        self.wait_for_substring(".toast", "Copied")
        self.driver.execute_cdp_cmd("Browser.grantPermissions",
                                    {"permissions": ["clipboardReadWrite", "clipboardSanitizedWrite"]})
        return self.run_script("return navigator.clipboard.readText()")

    def check_activity(self):
        """Closes the page. Fails if it logged an error or sent a request to an origin that the test did not open."""
        self.driver.get("about:blank")
        events = [json.loads(entry["message"])["message"] for entry in self.driver.get_log("performance")]
        urls = [event["params"]["request"]["url"] for event in events if event["method"] == "Network.requestWillBeSent"]
        # Failed responses are part of the tests. Exceptions and policy violations have other sources.
        errors = [entry["message"] for entry in self.driver.get_log("browser") if entry["source"] != "network"]
        prefixes = tuple(f"{origin}/" for origin in self.origins)
        self.origins.clear()
        assert any(url.startswith(prefixes) for url in urls), "no request was recorded"
        assert [url for url in urls if not url.startswith((*prefixes, "data:", "chrome:"))] == []
        assert errors == []
