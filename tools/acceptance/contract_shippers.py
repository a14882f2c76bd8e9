"""The shippers that Debian has, configured as docs/shippers says, against a secured cluster whose processes fail."""

import collections
import socket
import subprocess
import time
from typing import Any

import elasticsearch
import elasticsearch.helpers

from harness import poll_until

from .deployment import Deployment
from .manual import read_code_block
from .scenario import Environment, register_scenario

_STAGE_LINE_COUNT = 500


def _read_lines(cluster: Deployment, service: str) -> list[dict[str, Any]]:
    response = cluster.client.get(cluster.urls[1], "/api/v1/query", query=f'{{service="{service}"}}', limit=100000)
    return list(response.parse_json()["lines"]) if response.status == 200 else []


def _start_rsyslog(cluster: Deployment) -> socket.socket:
    credentials = (f'usehttps="on" tls.cacert="{cluster.config_directory}/ca.pem" uid="rsyslog" '
                   f'pwd="{cluster.read_token("insert")}"')
    config, socket_path = cluster.directory / "rsyslog.conf", cluster.directory / "syslog"
    # Debian's rsyslog.conf provides these two lines.
    config.write_text(f'global(workDirectory="{cluster.directory}")\n'
                      f'module(load="imuxsock" SysSock.Name="{socket_path}" SysSock.FlowControl="on")\n'
                      + read_code_block("shippers/rsyslog.md", "omelasticsearch").replace(
                          'server="127.0.0.1"', f'server="{cluster.machines[0].address}" {credentials}'))
    subprocess.Popen(["rsyslogd", "-n", "-f", config, "-i", "NONE"], stderr=subprocess.DEVNULL)
    poll_until(socket_path.exists, 10)
    connection = socket.socket(socket.AF_UNIX, socket.SOCK_DGRAM)
    connection.connect(str(socket_path))
    return connection


@register_scenario
def ship_with_rsyslog(environment: Environment) -> None:
    cluster, recorder = environment.create_deployment(3, 2, "--part-interval 20ms"), environment.recorder
    connection = _start_rsyslog(cluster)
    stages: list[list[str]] = [[], ["node-2"], ["coordinator-0", "coordinator-1"], ["node-0"]]
    for stage, names in enumerate(stages):
        service = f"stage{stage}"
        for index in range(_STAGE_LINE_COUNT):
            if index == _STAGE_LINE_COUNT // 2:
                cluster.kill(*names)
            connection.send(f'<11>{service}: {index} "quoted" \\ 超时'.encode())
            time.sleep(0.004)
        time.sleep(6 if names else 0)
        cluster.start(*names)
        cluster.wait_until_healthy()
        expected = collections.Counter(f'{index} "quoted" \\ 超时' for index in range(_STAGE_LINE_COUNT))

        def count_messages() -> collections.Counter[str]:
            return collections.Counter(line["message"].strip() for line in _read_lines(cluster, service)
                                       if line["level"] == "error" and line["host"])

        poll_until(lambda: not expected - count_messages(), 90)
        recorder.expect_equal("PR5", f"lines of rsyslog lost with {names} down", list(expected - count_messages()), [])
        if not names or names == ["node-2"]:  # The manual allows duplicates after a lost response.
            recorder.expect_equal("PR5", f"lines stored twice with {names} down", list(count_messages() - expected), [])


@register_scenario
def ship_with_elasticsearch_client(environment: Environment) -> None:
    cluster = environment.create_deployment(3, 2)
    client = elasticsearch.Elasticsearch(cluster.urls, ca_certs=str(cluster.config_directory / "ca.pem"),
                                         http_auth=("python", cluster.read_token("insert")), http_compress=True)
    documents = [{"@timestamp": time.time_ns() | 1, "message": str(index)} for index in range(5000)]
    actions = ({"_index": "shop", "_source": document} for document in documents)
    for index, _ in enumerate(elasticsearch.helpers.streaming_bulk(client, actions)):
        if index == 1000:
            cluster.kill("node-0")
    environment.recorder.expect_equal("PR5", "documents of the Python client, with a node killed", sorted(
        int(line["message"]) for line in _read_lines(cluster, "shop")) == list(range(5000)), True)
