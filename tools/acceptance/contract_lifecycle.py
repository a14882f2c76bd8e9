"""A node's settings, readiness, shutdown and change of address, and the restore from a single replica."""

import os
import shutil
import signal
import subprocess
import time

from harness import Machine, poll_until

from .batches import create_bulk_body
from .deployment import COORDINATORS
from .local_cluster import LocalCluster
from .scenario import Environment, register_scenario


@register_scenario
def read_configuration(environment: Environment) -> None:
    cluster = LocalCluster(environment)
    cluster.run_cluster_command("stop", "node-0")
    path = cluster.directory / "config/node-0/config.toml"
    original = path.read_text()
    command = [str(cluster.binary), "node", "--config", str(path)]
    for setting in ['retension = "1d"', 'retention = "soon"', 'send_bandwidth = "fast"', "deduplication_blocks = 3601",
                    'deduplication_time = "2h"']:
        path.write_text(f"{setting}\n{original}")
        result = subprocess.run(["timeout", "5", *command], capture_output=True, text=True)
        cluster.expect_equal("CFG1", f"{setting}: {result.stderr}", [
            result.returncode, setting.split()[0] in result.stderr.replace("-", "_")], [2, True])
    for setting, flags, limit in [('max_request_size = "1kb"', "", 1000), ('max-request-size = "2Ki"', "", 2048),
                                  ('max_request_size = "1kb"', "--max-request-size 4096", 4096)]:
        path.write_text("\ufeff" + f"{setting}\n{original}".replace("\n", "\r\n"))
        with subprocess.Popen([*command, *flags.split()], stderr=subprocess.DEVNULL) as process:
            poll_until(lambda: cluster.client.get(cluster.urls[0], "/ready").status == 200, 10)
            cluster.expect_equal("CFG1", f"{setting} with {flags}, in a file with a byte-order mark and CRLF",
                                 [cluster.insert(b"x" * size).status for size in [limit, limit + 1]], [200, 413])
            process.terminate()


@register_scenario
def limit_part_size(environment: Environment) -> None:
    cluster = LocalCluster(environment, "--max-part-size 2MiB --merge-fan-in 2 --part-interval 50ms", "--shards 1")
    for index in range(60):
        cluster.insert(create_bulk_body(4000), service=f"s{index}")
    time.sleep(5)
    parts = cluster.client.get(cluster.urls[0], "/api/v1/shards/0").parse_json()["parts"]
    cluster.expect_at_least("CHECKER", "stored bytes", sum(part["bytes"] for part in parts), 3 * 2**21)
    cluster.expect_at_least("CFG1", "highest merge level", max(part["level"] for part in parts), 1)
    cluster.expect_at_most("CFG1", "bytes of the largest part", max(part["bytes"] for part in parts), 2**21)


@register_scenario
def finish_requests_at_shutdown(environment: Environment) -> None:
    cluster = LocalCluster(environment, "--shutdown-delay 4s")
    with cluster.open_socket() as connection:
        connection.sendall(b"POST /api/v1/insert HTTP/1.1\r\nHost: localhost\r\nContent-Length: 5\r\n\r\nli")
        os.kill(cluster.get_process("node-0")["pid"], signal.SIGTERM)
        time.sleep(0.5)
        cluster.expect_equal("OP28", "/ready, a query and an insert during --shutdown-delay", [
            cluster.client.get(cluster.urls[0], "/ready").status,
            cluster.client.get(cluster.urls[0], "/api/v1/query", query="{}").status,
            cluster.insert(b"line\n").status], [503, 200, 200])
        time.sleep(5)
        connection.sendall(b"ne\n")
        cluster.expect_equal("OP28", "an upload that ends after the delay",
                             [connection.recv(12).decode(), len(cluster.read_lines("{}"))], ["HTTP/1.1 200", 2])


@register_scenario
def report_isolation_in_readiness(environment: Environment) -> None:
    cluster = LocalCluster(environment, "--threads 1", "--nodes 24 --shards 8")
    others = [process["name"] for process in cluster.list_processes() if process["name"] != "node-0"]
    for number, status, seconds in [(signal.SIGSTOP, 503, 15), (signal.SIGCONT, 200, 20)]:
        cluster.send_signal(number, *others)
        cluster.expect_at_most("OP28", f"seconds until /ready is {status} after {number.name} of all other processes",
                               poll_until(lambda: cluster.insert(b"line\n") and cluster.client.get(
                                   cluster.urls[0], "/ready").status == status, seconds), seconds)


@register_scenario
def change_node_address(environment: Environment) -> None:
    cluster, recorder = environment.create_deployment(3, 2), environment.recorder
    cluster.client.send("POST", cluster.urls[0], "/api/v1/insert", b"before\n")
    old_directory, machine = cluster.get_data_directory("node-2"), Machine(3, cluster.directory)
    cluster.terminate("node-2")
    config = cluster.config_directory / "node-2/config.toml"
    config.write_text("".join(line if line.startswith("store_endpoints") else line.replace(
        cluster.machines[2].address, machine.address) for line in config.read_text().splitlines(keepends=True)))
    cluster.run_cluster_command("refresh-credentials")
    cluster.moved_machines["node-2"] = machine
    shutil.move(old_directory, cluster.get_data_directory("node-2"))
    cluster.start("node-2")
    cluster.wait_until_healthy("OP29")
    cluster.kill("node-1")
    url = f"https://{machine.address}:3100"
    recorder.expect_equal("OP29", "an insert that needs the moved node, and the lines at its new address", [
        cluster.client.send("POST", cluster.urls[0], "/api/v1/insert", b"after\n").status,
        len(cluster.client.get(url, "/api/v1/query", query="{}").parse_json()["lines"])], [200, 2])


@register_scenario
def restore_from_one_replica(environment: Environment) -> None:
    """The store and two nodes lose their disks, which is beyond the guarantees and needs --allow-data-loss."""
    cluster, recorder = environment.create_deployment(3, 2), environment.recorder
    messages = [str(index) for index in range(10)]
    for message in messages:
        cluster.client.send("POST", cluster.urls[0], "/api/v1/insert", message.encode())
    time.sleep(3)
    cluster.erase_data(*COORDINATORS, "node-1", "node-2")
    cluster.start(*COORDINATORS, "node-1", "node-2")
    time.sleep(5)
    for flags, is_success in [("", False), ("--allow-data-loss", True)]:
        result = cluster.run_client("admin", "restore-log", *flags.split())
        recorder.expect_equal("OP27", f"restore-log {flags}: {result.stderr}", result.returncode == 0, is_success)
    cluster.wait_until_healthy("OP27")
    cluster.kill("node-0")
    cluster.client.get(cluster.urls[1], "/ready")  # Replaces a pooled connection to the node's previous process.
    response = cluster.client.send("POST", cluster.urls[1], "/api/v1/insert", b"new")
    recorder.expect_equal("OP27", f"lines from the two rebuilt nodes, after the insert {response.body!r}", sorted(
        cluster.run_client("query", "{}", "--output", "raw").stdout.split()), [*messages, "new"])
