"""P6 at its limit: a retry just inside the hour, after merges, rebuilds and a restart of the whole cluster."""

import shutil
import time

from harness import poll_until

from .batches import encode_lines, format_timestamp
from .local_cluster import LocalCluster
from .scenario import Environment, register_on_request

_DEDUPLICATION_BLOCKS = 3600
_LAST_RESEND_SECONDS = 3585
_LINE_COUNT = 20


class _Probe:
    """A batch that is resent exactly once, since an earlier resend might renew its key."""

    def __init__(self, cluster: LocalCluster, resend_seconds: int, has_key: bool, node: int) -> None:
        self.service = f"probe-{resend_seconds}-{has_key}-{node}"
        self._cluster, self._node = cluster, node
        self._headers = {"Idempotency-Key": self.service} if has_key else {}
        self._body = encode_lines([{"index": index} if has_key else {"timestamp": format_timestamp(time.time_ns() | 1)}
                                   for index in range(_LINE_COUNT)])
        self._first_send_time = time.monotonic()
        self.resend_time = self._first_send_time + resend_seconds
        cluster.expect_equal("OP18", f"first insert of {self.service}",
                             cluster.insert(self._body, self._headers, service=self.service).status, 200)

    def resend(self) -> None:
        response = self._cluster.insert(self._body, self._headers, self._node, service=self.service)
        age = time.monotonic() - self._first_send_time
        self._cluster.expect_at_most("CHECKER", f"age of {self.service} at its resend", age, 3600)
        self._cluster.expect_equal("OP18", f"deduplicated and stored lines after {age:.0f} s: {response.body!r}", [
            response.parse_json().get("deduplicated"), len(self._cluster.read_service(self.service))],
            [_LINE_COUNT] * 2)


def _rebuild_node(cluster: LocalCluster, name: str) -> None:
    cluster.run_cluster_command("stop", name)
    shutil.rmtree(cluster.get_process(name)["data_dir"])
    cluster.run_cluster_command("start", name)
    cluster.expect_at_most("OP18", f"seconds until {name} is rebuilt",
                           poll_until(lambda: cluster.run_client("status").returncode == 0, 60), 60)


@register_on_request
def resend_after_one_hour(environment: Environment) -> None:
    """The shard gains more than 3,600 blocks meanwhile, so only the limit in time can keep the keys."""
    cluster = LocalCluster(environment, "--part-interval 100ms", "--shards 1")
    probes = [_Probe(cluster, seconds, has_key, node) for seconds in [1500, 3000, _LAST_RESEND_SECONDS]
              for has_key in [True, False] for node in range(3)]
    start, filler_count = time.monotonic(), 0
    rebuilds = [(600, "node-0"), (1800, "node-1"), (2700, "node-2")]
    has_restarted = False
    while probes:
        elapsed = time.monotonic() - start
        if time.monotonic() >= probes[0].resend_time:
            probes.pop(0).resend()
        elif rebuilds and elapsed > rebuilds[0][0]:
            _rebuild_node(cluster, rebuilds.pop(0)[1])
        elif not has_restarted and elapsed > 3300:
            cluster.run_cluster_command("down")
            cluster.run_cluster_command("up", "--detach")
            has_restarted = True
        else:
            filler_count += cluster.insert(b"line\n", node=filler_count % 3, service="filler").status == 200
            time.sleep(0.4)
    cluster.expect_at_least("CHECKER", "blocks since the first inserts", filler_count, _DEDUPLICATION_BLOCKS + 500)
