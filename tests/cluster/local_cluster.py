"""A cluster of real processes on loopback, driven through the wintrail command and the HTTP API."""

import json
import math
import os
import shutil
import signal
import subprocess
import sys
import urllib.parse
from contextlib import ExitStack, closing
from pathlib import Path

ROOT = Path(__file__).resolve().parents[2]
sys.path.append(str(ROOT / "tools"))  # For the scripts that run without pytest.
from harness import Cluster, HttpClient, LoopbackCluster, poll_until  # noqa: E402

WINTRAIL = str(Path(os.environ.get("WINTRAIL_BIN_DIR", ROOT / "build/release/bin")) / "wintrail")
# Generous, because these tests check behaviour and not speed.
TIMEOUT_SECONDS = 90


def wait_until(is_satisfied, description):
    assert poll_until(is_satisfied, TIMEOUT_SECONDS, 0.1) < math.inf, f"timed out waiting until {description}"


def make_lines(service, count, first_index=0):
    """Returns NDJSON whose lines have the field "index", and no timestamp."""
    return "".join(json.dumps({"service": service, "level": "info", "message": f"line {index}", "index": index}) + "\n"
                   for index in range(first_index, first_index + count)).encode()


def send_request(method, url, target, body=None, headers=None, tls_context=None, timeout=TIMEOUT_SECONDS):
    """Uses a new connection, and raises any transport failure."""
    with closing(HttpClient(tls_context)) as client:
        response = client.send(method, url, target, body, headers, timeout)
    if response.transport_error:
        raise response.transport_error
    return response


class DrivenCluster(Cluster):
    """The commands and requests of the tests, for either way of starting a cluster."""

    def __init__(self, directory, *arguments):
        super().__init__(Path(WINTRAIL), Path(directory), *arguments)
        self.environment = {name: value for name, value in os.environ.items() if not name.startswith("WINTRAIL_")}
        self.environment["XDG_STATE_HOME"] = str(Path(directory).absolute() / "client-state")
        self.command_timeout = TIMEOUT_SECONDS

    def run_command(self, *arguments, stdin=b"", expected_exit_code=0, **environment):
        result = subprocess.run([WINTRAIL, *map(str, arguments)], input=stdin, capture_output=True,
                                env=self.environment | environment, timeout=TIMEOUT_SECONDS)
        assert expected_exit_code in (None, result.returncode), (result.returncode, result.stdout, result.stderr)
        return result

    def start_command(self, *arguments, **popen_options):
        return subprocess.Popen([WINTRAIL, *map(str, arguments)], env=self.environment, **popen_options)

    def list_urls(self):
        return self.environment["WINTRAIL_URL"].split(",")

    def get_status(self):
        """Returns None if no node answers."""
        return json.loads(self.run_text_command("status", "--json", check=False).stdout or "null")

    def wait_until_healthy(self):
        wait_until(lambda: self.run_command("status", expected_exit_code=None).returncode == 0, "status is healthy")

    def find_tls_context(self):
        return self.make_tls_context() if self.is_secure() else None

    def open_connection(self, name="node-0"):
        client = HttpClient(self.find_tls_context(), timeout=TIMEOUT_SECONDS)
        return client.create_connection(self.get_process(name)["url"])

    def send_request(self, method, path, body=None, headers=None, name="node-0", **parameters):
        target = f"{path}?{urllib.parse.urlencode(parameters)}" if parameters else path
        return send_request(method, self.get_process(name)["url"], target, body, headers, self.find_tls_context())

    def export_lines(self, service):
        """Returns all of a service's lines of the last hour, oldest first."""
        output = self.run_command("query", f'{{service="{service}"}}', "--all", "--forward").stdout
        return [json.loads(line) for line in output.splitlines()]

    def read_metric(self, metric_name, name="node-0"):
        """Returns the sum over all labels."""
        samples = self.send_request("GET", "/metrics", name=name).parse_metrics()
        return sum(value for series, value in samples.items() if metric_name in (series, series.partition("{")[0]))


class LocalCluster(DrivenCluster, LoopbackCluster):
    """A context manager. It uses 2 * nodes + 6 ports from `base_port`."""

    def __init__(self, directory, base_port, options=(), node_flags=()):
        super().__init__(directory)
        self.arguments = ["--base-port", str(base_port), *options, "--", *node_flags]
        self.exit_stack = ExitStack()

    def __enter__(self):
        self.exit_stack.enter_context(self.run_all(*self.arguments))
        self.environment["WINTRAIL_URL"] = ",".join(node["url"] for node in self.list_processes("node"))
        return self

    def __exit__(self, *_):
        self.exit_stack.close()

    def kill_processes(self, *names):
        self.send_signal(signal.SIGKILL, *names)
        self.run_cluster_command("stop", *names)  # Returns when the processes are gone.

    def erase_disks(self, *names):
        for name in names:
            shutil.rmtree(self.directory / name)

    def read_log(self, name):
        return Path(self.get_process(name)["log_file"]).read_text()
