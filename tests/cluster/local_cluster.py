"""A cluster of real processes on loopback, driven through the wintrail command and the HTTP API."""

import http.client
import json
import os
import shutil
import signal
import ssl
import subprocess
import time
import urllib.parse
from dataclasses import dataclass
from pathlib import Path

ROOT = Path(__file__).resolve().parents[2]
WINTRAIL = str(Path(os.environ.get("WINTRAIL_BIN_DIR", ROOT / "build/release/bin")) / "wintrail")
# Generous, because these tests check behaviour and not speed.
TIMEOUT_SECONDS = 90


def wait_until(is_satisfied, description):
    deadline = time.monotonic() + TIMEOUT_SECONDS
    while not is_satisfied():
        assert time.monotonic() < deadline, f"timed out waiting until {description}"
        time.sleep(0.1)


def make_lines(service, count, first_index=0):
    """Returns NDJSON whose lines have the field "index", and no timestamp."""
    return "".join(json.dumps({"service": service, "level": "info", "message": f"line {index}", "index": index}) + "\n"
                   for index in range(first_index, first_index + count)).encode()


@dataclass
class Response:
    status: int
    headers: http.client.HTTPMessage
    body: bytes

    def parse_json(self):
        return json.loads(self.body)

    def get_error_code(self):
        return self.parse_json()["error"]["code"]


class LocalCluster:
    """A context manager. It uses 2 * nodes + 6 ports from `base_port`."""

    def __init__(self, directory, base_port, options=(), node_flags=()):
        self.directory = Path(directory)
        self.arguments = ["--base-port", str(base_port), *options, "--", *node_flags]
        self.environment = {name: value for name, value in os.environ.items() if not name.startswith("WINTRAIL_")}

    def __enter__(self):
        try:
            self.run_cluster_command("up", "--detach", *self.arguments)
        except BaseException:
            self.__exit__()
            raise
        self.environment["WINTRAIL_URL"] = ",".join(node["url"] for node in self.list_processes("node"))
        return self

    def __exit__(self, *_):
        self.run_cluster_command("down")

    def run_command(self, *arguments, stdin=b"", expected_exit_code=0, **environment):
        result = subprocess.run([WINTRAIL, *map(str, arguments)], input=stdin, capture_output=True,
                                env=self.environment | environment, timeout=TIMEOUT_SECONDS)
        assert expected_exit_code in (None, result.returncode), (result.returncode, result.stdout, result.stderr)
        return result

    def start_command(self, *arguments, **popen_options):
        return subprocess.Popen([WINTRAIL, *map(str, arguments)], env=self.environment, **popen_options)

    def run_text_command(self, *arguments, stdin="", check=True):
        result = self.run_command(*arguments, stdin=stdin.encode(), expected_exit_code=0 if check else None)
        result.stdout, result.stderr = result.stdout.decode(), result.stderr.decode()
        return result

    def run_cluster_command(self, command, *arguments, check=True):
        return self.run_text_command("cluster", command, "--data-dir", self.directory, *arguments, check=check)

    def list_urls(self):
        return self.environment["WINTRAIL_URL"].split(",")

    def list_processes(self, role=None):
        processes = json.loads((self.directory / "cluster.json").read_text())["processes"]
        return [process for process in processes if role in (None, process["role"])]

    def get_process(self, name):
        return next(process for process in self.list_processes() if process["name"] == name)

    def send_signal(self, name, signal_number):
        os.killpg(self.get_process(name)["pid"], signal_number)

    def kill_processes(self, *names):
        for name in names:
            self.send_signal(name, signal.SIGKILL)
        self.run_cluster_command("stop", *names)  # Returns when the processes are gone.

    def erase_disks(self, *names):
        for name in names:
            shutil.rmtree(self.directory / name)

    def read_log(self, name):
        return Path(self.get_process(name)["log_file"]).read_text()

    def get_status(self):
        """Returns None if no node answers."""
        return json.loads(self.run_text_command("status", "--json", check=False).stdout or "null")

    def wait_until_healthy(self):
        wait_until(lambda: self.run_command("status", expected_exit_code=None).returncode == 0, "status is healthy")

    def open_connection(self, name="node-0"):
        url = urllib.parse.urlsplit(self.get_process(name)["url"])
        if url.scheme == "http":
            return http.client.HTTPConnection(url.netloc, timeout=TIMEOUT_SECONDS)
        context = ssl.create_default_context(cafile=self.directory / "config/ca.pem")
        return http.client.HTTPSConnection(url.netloc, timeout=TIMEOUT_SECONDS, context=context)

    def send_request(self, method, path, body=None, headers=None, name="node-0", **parameters):
        connection = self.open_connection(name)
        try:
            target = f"{path}?{urllib.parse.urlencode(parameters)}" if parameters else path
            connection.request(method, target, body, headers or {})
            response = connection.getresponse()
            return Response(response.status, response.headers, response.read())
        finally:
            connection.close()

    def export_lines(self, service):
        """Returns all of a service's lines of the last hour, oldest first."""
        output = self.run_command("query", f'{{service="{service}"}}', "--all", "--forward").stdout
        return [json.loads(line) for line in output.splitlines()]

    def read_metric(self, metric_name, name="node-0"):
        """Returns the sum over all labels."""
        lines = self.send_request("GET", "/metrics", name=name).body.decode().splitlines()
        return sum(float(line.split()[-1]) for line in lines if line.startswith((f"{metric_name} ", metric_name + "{")))
