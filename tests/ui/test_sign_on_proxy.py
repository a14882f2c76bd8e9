"""The web UI behind a single-sign-on proxy that checks a cookie."""

import threading
from contextlib import closing
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer

import pytest
from local_cluster import LocalCluster
from search_helpers import MESSAGES, insert_lines
from selenium.webdriver import Keys

BASE_PORT = 17950
COOKIE = "session=valid"


class SignOnHandler(BaseHTTPRequestHandler):
    def forward_request(self):
        body = self.rfile.read(int(self.headers.get("Content-Length", 0)))
        if self.path.startswith("/sign-on"):
            return self.send_reply(302, {"Set-Cookie": f"{COOKIE}; Path=/; HttpOnly", "Location": "/ui/"})
        if self.server.refusal_status or COOKIE not in self.headers.get("Cookie", ""):
            return self.send_reply(self.server.refusal_status or 401, {"Location": "/sign-on"}, b"<html>Error</html>")
        headers = {**self.headers, **self.server.added_headers}
        with closing(self.server.cluster.open_connection()) as connection:
            connection.request(self.command, self.path, body or None, headers)
            response = connection.getresponse()
            headers = {name: value for name, value in response.getheaders()
                       if name.lower() not in ("content-length", "transfer-encoding")}
            self.send_reply(response.status, headers, response.read())

    def send_reply(self, status, headers, body=b""):
        self.send_response_only(status)
        for name, value in {**headers, "Content-Length": len(body)}.items():
            self.send_header(name, value)
        self.end_headers()
        self.wfile.write(body)

    do_GET = do_POST = forward_request


@pytest.fixture(scope="module")
def cluster(tmp_path_factory):
    with LocalCluster(tmp_path_factory.mktemp("sign-on"), BASE_PORT, ["--secure", "--shards", "1"],
                      ["--part-interval", "20ms"]) as cluster:
        insert_lines(cluster, [{"message": "behind the proxy"}], "--ca-file", cluster.directory / "config/ca.pem",
                     WINTRAIL_TOKEN=cluster.read_token("insert"))
        yield cluster


@pytest.fixture
def proxy(cluster, browser):
    with ThreadingHTTPServer(("127.0.0.1", 0), SignOnHandler) as server:
        server.cluster, server.refusal_status, server.added_headers = cluster, None, {}
        server.url = f"http://127.0.0.1:{server.server_port}"
        threading.Thread(target=server.serve_forever).start()
        yield server
        server.shutdown()


def test_user_enters_token_behind_proxy(cluster, proxy, browser):
    browser.open_page(proxy.url, "/sign-on")
    browser.replace_text("#token", cluster.read_token("query"), Keys.ENTER)
    browser.wait_for_texts(MESSAGES, ["behind the proxy"])


@pytest.mark.parametrize("refusal_status", [302, 401])
def test_proxy_supplies_token_until_session_ends(cluster, proxy, browser, refusal_status):
    proxy.added_headers = {"Authorization": f"Bearer {cluster.read_token('query')}"}
    browser.open_page(proxy.url, "/sign-on")
    browser.wait_for_texts(MESSAGES, ["behind the proxy"])
    proxy.refusal_status = refusal_status
    browser.replace_text("#tenant", "team-a", Keys.ENTER)
    browser.wait_for_substring("#notice", "Reload the page to sign in")
    assert browser.get_texts("#token") == []
    browser.wait_for_texts("#health", ["The session has ended. Reload the page"])
    assert browser.get_texts(".other-nodes") == []


def test_error_page_of_proxy_is_not_shown_as_text(cluster, proxy, browser):
    proxy.added_headers = {"Authorization": f"Bearer {cluster.read_token('query')}"}
    browser.open_page(proxy.url, "/sign-on")
    browser.wait_for_texts(MESSAGES, ["behind the proxy"])
    proxy.refusal_status = 502
    browser.click_button("Search")
    browser.wait_for_texts("#notice span", ["A proxy answered with status 502"])
