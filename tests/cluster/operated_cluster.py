"""What the tests of operations add to a local cluster: known lines and a checked load."""

import json
import signal
import subprocess
from contextlib import contextmanager

from local_cluster import TIMEOUT_SECONDS, WINTRAIL, DrivenCluster, LocalCluster, send_request, wait_until

COORDINATORS = ["coordinator-0", "coordinator-1", "coordinator-2"]
NODES = ["node-0", "node-1", "node-2"]


def call_etcd(url, path, body=None):
    return send_request("POST", url, path, json.dumps(body or {}).encode(), timeout=2).require_success().parse_json()


class Operations(DrivenCluster):
    def __init__(self, *arguments, **options):
        super().__init__(*arguments, **options)
        self.messages = []

    def wait_until_settled(self, is_expected=lambda status: True):
        """Waits until every shard has three active replicas and none moves."""
        def is_settled():
            status = self.get_status()
            return status and not status["rebalancing"] and is_expected(status) and all(
                shard["health"] == "healthy" and not shard["retiring"] for shard in status["shards"])
        wait_until(is_settled, "every shard is healthy")

    def insert_lines(self, batch_count=8):
        for _ in range(batch_count):
            messages = [f"line {len(self.messages) + index}" for index in range(10)]
            self.run_text_command("insert", "--service", "operated", stdin="\n".join(messages))
            self.messages += messages

    def check_inserts_are_refused(self):
        result = self.run_text_command("insert", "--service", "refused", "--retry-timeout", "1s", stdin="x",
                                       check=False)
        assert result.returncode == 3, result.stderr

    def check_lines(self):
        output = self.run_text_command("query", '{service="operated"}', "--all", "--output", "raw").stdout
        assert sorted(output.splitlines()) == sorted(self.messages)

    @contextmanager
    def run_load(self, report_path):
        """Inserts and queries meanwhile, then fails on any wrong answer, lost line or duplicate."""
        command = [f"{WINTRAIL}-bench", "run", "--url", ",".join(self.list_urls()), "--rate", "5000",
                   "--senders", "20", "--services", "50", "--query-rate", "10", "--duration", "10m",
                   "--json", report_path]
        with subprocess.Popen(command, env=self.environment, stdout=subprocess.PIPE,
                              stderr=subprocess.STDOUT, text=True) as load:
            try:
                wait_until(lambda: sum(shard["rows"] or 0 for shard in self.get_status()["shards"]) > 5000,
                           "lines arrive")
                yield
                load.send_signal(signal.SIGINT)
                output = load.communicate(timeout=TIMEOUT_SECONDS)[0]
                assert load.returncode == 0, output
            finally:
                load.kill()


class OperatedCluster(Operations, LocalCluster):
    pass
