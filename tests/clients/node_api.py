"""The few calls of a node's HTTP API that the client tests need."""

import json
import time
import urllib.error
import urllib.parse
import urllib.request


def send_request(url, body=None, headers=None, method=None):
    """Return the status, the headers and the body, whatever the status is."""
    try:
        response = urllib.request.urlopen(urllib.request.Request(url, body, headers or {}, method=method), timeout=30)
    except urllib.error.HTTPError as error:
        response = error
    with response:
        return response.status, response.headers, response.read()


def query_lines(url, service):
    """Return the service's lines, oldest first."""
    parameters = {"query": f'{{service="{service}"}}', "start": "2001-01-01T00:00:00Z", "end": "2200-01-01T00:00:00Z",
                  "limit": 100_000, "direction": "forward"}
    status, _, body = send_request(f"{url}/api/v1/query?{urllib.parse.urlencode(parameters)}")
    assert status == 200, body
    return json.loads(body)["lines"]


def wait_until(is_satisfied, timeout_seconds=30):
    """A refused connection counts as not satisfied."""
    deadline = time.monotonic() + timeout_seconds
    while True:
        try:
            if is_satisfied():
                return
        except OSError:
            pass
        assert time.monotonic() < deadline, f"the condition did not hold within {timeout_seconds} s"
        time.sleep(0.05)
