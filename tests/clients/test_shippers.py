"""Real shippers against a real cluster, with a node killed or a response lost in the middle of the stream."""

import itertools
import re
import subprocess
import threading
import time
from collections import Counter

import pytest
from documented_setups import has_javascript_runtime
from failover_proxy import run_proxy
from local_cluster import TIMEOUT_SECONDS
from shipper_support import (CLIENTS_DIRECTORY, LINE_COUNT, NGINX_SETTINGS_PATH, check_delivery, count_stored_lines,
                             refuse_inserts, restart_processes, run_cluster, ship_lines, start_shipper)

# These resend the same bytes, so the batch key makes a retry harmless.
EXACTLY_ONCE_CLIENTS = ["otlp_json", "otlp_protobuf", "elasticsearch"]
# These resend the lines in other batches.
AT_LEAST_ONCE_CLIENTS = ["winston_protobuf", "winston_json", "rsyslog"]
ALL_CLIENTS = [*EXACTLY_ONCE_CLIENTS, *AT_LEAST_ONCE_CLIENTS, "pino"]


@pytest.fixture(scope="module")
def cluster(tmp_path_factory):
    with run_cluster(tmp_path_factory) as started_cluster:
        yield started_cluster


def ship_with_a_kill(cluster, client, kills_gateway, work_directory):
    """Kill a node when the second batch is stored. If it is the gateway, the client never gets that response."""
    if client != "rsyslog" and not has_javascript_runtime():
        pytest.skip("Node.js 20 or later and npm are not installed")
    gateway, other_node, survivor = cluster.list_processes("node")
    victim = gateway if kills_gateway else other_node
    service = f"{client}-{victim['name']}"
    response_counter = itertools.count(1)

    def on_insert_response(status):
        if status >= 300 or next(response_counter) != 2:
            return
        cluster.kill_processes(victim["name"])
        if kills_gateway:
            proxy.upstream_url = survivor["url"]
            raise ConnectionResetError

    with run_proxy(gateway["url"], on_insert_response) as proxy:
        try:
            ship_lines(cluster, client, proxy.server_port, service, work_directory)
            assert next(response_counter) > 3, "the stream ended before the kill"
            return count_stored_lines(cluster, service)
        finally:
            restart_processes(cluster, [victim])


@pytest.mark.parametrize("client", ALL_CLIENTS)
def test_every_line_is_stored_once_when_another_node_dies(cluster, client, tmp_path):
    assert ship_with_a_kill(cluster, client, False, tmp_path) == Counter(range(LINE_COUNT))


@pytest.mark.parametrize("client", EXACTLY_ONCE_CLIENTS)
def test_every_line_is_stored_once_when_the_gateway_dies(cluster, client, tmp_path):
    assert ship_with_a_kill(cluster, client, True, tmp_path) == Counter(range(LINE_COUNT))


@pytest.mark.parametrize("client", AT_LEAST_ONCE_CLIENTS)
def test_no_line_is_lost_when_the_gateway_dies(cluster, client, tmp_path):
    counts = ship_with_a_kill(cluster, client, True, tmp_path)
    assert sorted(counts) == list(range(LINE_COUNT))
    assert max(counts.values()) <= 2


@pytest.mark.parametrize("client", ["winston_pipe", "winston_json"])
def test_lost_response_duplicates_lines_only_with_winston_loki(cluster, client):
    response_counter = itertools.count(1)

    def drop_first_response(status):
        if status < 300 and next(response_counter) == 1:
            raise ConnectionResetError

    with run_proxy(cluster.get_process("node-0")["url"], drop_first_response) as proxy:
        url = f"http://127.0.0.1:{proxy.server_port}"
        with start_shipper(client, url, f"merged-{client}", LINE_COUNT, stdout=subprocess.PIPE) as shipper:
            if client == "winston_pipe":
                assert cluster.start_command("insert", "--url", url, stdin=shipper.stdout).wait(60) == 0
            assert shipper.wait(60) == 0
    check_delivery(count_stored_lines(cluster, f"merged-{client}"), LINE_COUNT, client == "winston_pipe")


def test_opentelemetry_exporter_retries_for_its_whole_timeout(cluster):
    if not has_javascript_runtime():
        pytest.skip("Node.js 20 or later and npm are not installed")
    attempt_times = []
    url = cluster.get_process("node-0")["url"]
    with refuse_inserts(cluster), run_proxy(url, lambda status: attempt_times.append(time.monotonic())) as proxy:
        subprocess.run(["node", CLIENTS_DIRECTORY / "ship.js", "otlp_json", f"http://127.0.0.1:{proxy.server_port}",
                        "outage", "1"], timeout=60)
    # The exporter's timeout is 10 s, and its own backoff would put the last attempt at about 8 s.
    assert attempt_times[-1] - attempt_times[0] > 7


def test_elasticsearch_helper_loses_flushes_during_an_outage(cluster):
    if not has_javascript_runtime():
        pytest.skip("Node.js 20 or later and npm are not installed")
    outage_ended = threading.Event()
    with run_proxy(cluster.get_process("node-0")["url"], lambda status: outage_ended.wait(TIMEOUT_SECONDS)) as proxy:
        program = f"""
            import {{ setTimeout as sleep }} from "node:timers/promises";
            import {{ Client }} from "@elastic/elasticsearch";
            async function* generateEvents() {{
              for (let index = 0; index < 8; ++index, await sleep(100)) yield {{ message: `line ${{index}}` }};
              console.log("every line is written");
            }}
            const client = new Client({{ node: "http://127.0.0.1:{proxy.server_port}", maxRetries: 1000 }});
            await client.helpers.bulk({{ datasource: generateEvents(), flushInterval: 10,
                                        onDocument: () => ({{ create: {{ _index: "flushed" }} }}) }});"""
        with subprocess.Popen(["node", "--input-type=module", "-e", program], cwd=CLIENTS_DIRECTORY,
                              stdout=subprocess.PIPE) as process:
            assert process.stdout.readline() == b"every line is written\n"
            outage_ended.set()
            assert process.wait(TIMEOUT_SECONDS) == 0
    assert sorted(line["message"] for line in cluster.export_lines("flushed")) == [
        f"line {index}" for index in (0, 1, 2, 3, 4, 7)]


@pytest.mark.parametrize("client", ["otlp_retrying", "elasticsearch_retrying"])
def test_documented_settings_store_a_small_batch_once(cluster, client):
    response_counter = itertools.count(1)

    def drop_first_response(status):
        if status < 300 and next(response_counter) == 1:
            raise ConnectionResetError

    with run_proxy(cluster.get_process("node-0")["url"], drop_first_response) as proxy:
        assert start_shipper(client, f"http://127.0.0.1:{proxy.server_port}", f"small-{client}", 1).wait(60) == 0
    assert next(response_counter) > 2 and count_stored_lines(cluster, f"small-{client}") == Counter([0])


def test_pino_loki_never_repeats_a_refused_batch(cluster):
    with run_proxy(cluster.get_process("node-0")["url"], lambda status: None) as proxy:
        proxy.refusal_count = 1
        assert start_shipper("pino", f"http://127.0.0.1:{proxy.server_port}", "unrepeated", 1).wait(60) == 0
        assert proxy.refusal_count == 0
    assert count_stored_lines(cluster, "unrepeated") == Counter()


def test_documented_opentelemetry_exporter_sends_a_burst_in_few_requests(cluster):
    """It sends one request at a time, and each takes up to a second. So the batch size limits its rate."""
    if not has_javascript_runtime():
        pytest.skip("Node.js 20 or later and npm are not installed")
    line_count, statuses = 20_000, []
    example = re.search(r"```js\n(.*?)```", (NGINX_SETTINGS_PATH.parent / "opentelemetry.md").read_text(), re.DOTALL)[1]
    with run_proxy(cluster.get_process("node-0")["url"], statuses.append) as proxy:
        example = example.replace(":3100/v1/logs", f":{proxy.server_port}/v1/logs")
        program = example.replace('"shop"', '"otlp-burst"') + f"""
            for (let index = 0; index < {line_count}; ++index) {{
              logger.emit({{ body: `line ${{index}}`, severityText: "WARN" }});
            }}
            await provider.shutdown();"""
        subprocess.run(["node", "--input-type=module"], input=program.encode(), cwd=CLIENTS_DIRECTORY, check=True,
                       timeout=TIMEOUT_SECONDS)
    assert count_stored_lines(cluster, "otlp-burst") == Counter(range(line_count))
    assert statuses.count(200) <= 2
