"""Peers with host names, whose lookups are slow or return an address that drops packets."""

import socket
import subprocess
from contextlib import ExitStack

import pytest
from local_cluster import LocalCluster, make_lines, wait_until

BASE_PORT = 12060
PEER_PORTS = {f"node-{index}": BASE_PORT + 3 + index for index in range(3)}

# Answers the names under .test without a DNS request.
RESOLVER_SOURCE = r"""
#define _GNU_SOURCE
#include <dlfcn.h>
#include <netdb.h>
#include <stdlib.h>
#include <string.h>
#include <unistd.h>

int getaddrinfo(const char* host, const char* service, const struct addrinfo* hints, struct addrinfo** result) {
  __typeof__(getaddrinfo)* look_up = dlsym(RTLD_NEXT, "getaddrinfo");
  if (host == NULL || strstr(host, ".test") == NULL) return look_up(host, service, hints, result);
  if (getenv("SLOW_HOST") && strstr(host, getenv("SLOW_HOST"))) sleep(atoi(getenv("DELAY_SECONDS")));
  for (int count = getenv("SILENT_ADDRESS_COUNT") ? atoi(getenv("SILENT_ADDRESS_COUNT")) : 0; count > 0; --count) {
    look_up("127.0.0.2", service, hints, result);
    while (*result != NULL) result = &(*result)->ai_next;
  }
  return look_up("127.0.0.1", service, hints, result);
}
"""


@pytest.fixture
def cluster(tmp_path):
    library = tmp_path / "resolver.so"
    subprocess.run(["clang-19", "-shared", "-fPIC", "-o", library, "-x", "c", "-"], input=RESOLVER_SOURCE, text=True,
                   check=True)
    options = [f"--set={name}.peer_advertise={name}.test:{port}" for name, port in PEER_PORTS.items()]
    local_cluster = LocalCluster(tmp_path / "cluster", BASE_PORT, ["--shards", 1, *options])
    local_cluster.environment |= {"LD_PRELOAD": str(library), "ASAN_OPTIONS": "verify_asan_link_order=0"}
    with local_cluster:
        yield local_cluster


def wait_for_acknowledgement(cluster):
    wait_until(lambda: cluster.send_request("POST", "/api/v1/insert", make_lines("api", 1)).status == 200,
               "node-0 acknowledges an insert")


def restart_node_and_insert(cluster, **environment):
    cluster.run_cluster_command("stop", "node-0")
    cluster.environment |= environment
    cluster.run_cluster_command("start", "node-0")
    wait_for_acknowledgement(cluster)


def test_slow_lookup_of_a_dead_host_delays_no_other(cluster):
    cluster.run_cluster_command("stop", "node-2")
    restart_node_and_insert(cluster, SLOW_HOST="node-2", DELAY_SECONDS="300")
    # node-0 needs a new connection, and so a new lookup, while that of node-2 is running.
    cluster.run_cluster_command("stop", "node-1")
    cluster.run_cluster_command("start", "node-1")
    wait_for_acknowledgement(cluster)


def test_lookups_may_outlast_a_connection_attempt(cluster):
    restart_node_and_insert(cluster, SLOW_HOST="node-", DELAY_SECONDS="2")


def test_later_address_is_tried_when_earlier_ones_drop_packets(cluster):
    with ExitStack() as sockets:
        for port in PEER_PORTS.values():  # A listener with a full backlog drops each SYN.
            sockets.enter_context(socket.create_server(("127.0.0.2", port), backlog=0))
            sockets.enter_context(socket.create_connection(("127.0.0.2", port)))
        restart_node_and_insert(cluster, SILENT_ADDRESS_COUNT="4")
