"""A frozen node is given up with the only record of a routing change, and resumes after another took that version."""

import signal
from contextlib import ExitStack, closing
from urllib.parse import urlencode

from local_cluster import make_lines, wait_until
from operated_cluster import COORDINATORS, OperatedCluster

BASE_PORT = 6560
SERVICES = [f"service-{index}" for index in range(20)]


def test_resumed_gateway_routes_by_the_restored_map(tmp_path):
    with OperatedCluster(tmp_path, BASE_PORT, ["--shards", 4], ["--part-interval", "10ms"]) as cluster, \
            ExitStack() as stack:
        def post_until_accepted(name, path, body=None, **parameters):
            wait_until(lambda: cluster.send_request("POST", f"/api/v1/{path}", body, {"Idempotency-Key": "key"}, name,
                                                    **parameters).status == 200, f"{name} accepts {path}")

        def start_request(*arguments):
            connection = stack.enter_context(closing(cluster.open_connection("node-0")))
            connection.request(*arguments, {"Idempotency-Key": "key"})
            return connection

        cluster.wait_until_settled()
        cluster.kill_processes("node-2")
        post_until_accepted("node-0", "admin/add-shards", total=4, shards_per_group=1)
        cluster.send_signal(signal.SIGSTOP, "node-0")
        cluster.kill_processes(*COORDINATORS, "node-1")
        cluster.erase_disks(*COORDINATORS, "node-1")
        cluster.start_processes(*COORDINATORS, "node-1", "node-2")
        wait_until(lambda: cluster.run_command("admin", "restore-log", "--give-up", "node-0", expected_exit_code=None,
                                               WINTRAIL_URL=cluster.list_urls()[2]).returncode == 0,
                   "the log is restored")
        post_until_accepted("node-2", "admin/add-shards", total=8, shards_per_group=1)
        post_until_accepted("node-2", "insert", b"".join(make_lines(service, 1) for service in SERVICES))

        queries = [start_request("GET", "/api/v1/query?" + urlencode({"query": f'{{service="{service}"}}'}), None)
                   for service in SERVICES]
        inserts = [start_request("POST", "/api/v1/insert", make_lines(service, 1, 1)) for service in SERVICES]
        cluster.send_signal(signal.SIGCONT, "node-0")
        for connection in queries:
            response = connection.getresponse()
            assert response.status == 503 or b"line 0" in response.read()
        for service, connection in zip(SERVICES, inserts):
            if connection.getresponse().status != 200:
                post_until_accepted("node-2", "insert", make_lines(service, 1, 1))
            assert sorted(line["index"] for line in cluster.export_lines(service)) == [0, 1]
