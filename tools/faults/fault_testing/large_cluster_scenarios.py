"""Hundreds of nodes on one host, grouped into machines that are killed in turn, on a delayed and lossy loopback."""

import os
import subprocess
import time
from contextlib import contextmanager, suppress
from pathlib import Path
from typing import Any, Iterator

from harness import ScenarioError, run_command

from .cluster import Cluster
from .experiment import Experiment, Layout, Scenario

DELAY_MICROSECONDS = 1000  # In each direction.
LOSS_PERCENT = 0.5
OUTAGE_SECONDS = 8
LINES_PER_BATCH = 500
MAX_MISSING_GOODPUT_FRACTION = 0.05


def _raise_priority(pid: int | None) -> None:
    """With autogroups the kernel ranks sessions, of which each node has one, and ignores nice values between them."""
    with suppress(FileNotFoundError):
        Path(f"/proc/{pid}/autogroup").write_text("-20")


def _prioritize_coordinators(cluster: Cluster) -> None:
    """Does what CPUWeight does in their systemd unit."""
    for coordinator in cluster.coordinators:
        _raise_priority(coordinator.pid)


@contextmanager
def delay_internal_traffic(experiment: Experiment) -> Iterator[None]:
    """Routes the peer and coordinator ports, which follow the client ports, through delay_packets."""
    node_count = len(experiment.cluster.nodes)
    first_port = experiment.settings.base_port + node_count
    ports = f"{first_port}-{first_port + node_count + 5}"
    run_command("ip", "-batch", "-", stdin="tuntap add delay mode tun multi_queue\n"
                "link set delay up mtu 65000 txqueuelen 20000\n")
    for setting, value in [("delay/route_localnet", 1), ("delay/accept_local", 1), ("delay/rp_filter", 0),
                           ("all/rp_filter", 0)]:
        Path("/proc/sys/net/ipv4/conf", setting).write_text(str(value))
    # A real network does not wait for a core behind the nodes.
    command = ["nice", "-n", "-20", experiment.settings.binary_directory / "delay_packets", "delay",
               DELAY_MICROSECONDS, LOSS_PERCENT]
    with subprocess.Popen(list(map(str, command)), start_new_session=True) as forwarder:
        _raise_priority(forwarder.pid)
        # `iif lo` matches what this host sends, but not what returns from the device.
        run_command("ip", "-batch", "-", stdin="\n".join([
            "route add default dev delay src 127.0.0.1 table 100", "rule add priority 100 table local",
            *(f"rule add priority 10 iif lo ipproto tcp {side} {ports} table 100" for side in ("sport", "dport")),
            "rule delete priority 0", ""]))
        try:
            yield
            counters = next(line for line in Path("/proc/net/dev").read_text().splitlines() if "delay:" in line)
            received_count, sent_count = (int(counters.partition(":")[2].split()[index]) for index in (1, 9))
            experiment.expect(sent_count > 0, "no packet passed through delay_packets")
            experiment.figures["packet_loss_percent"] = round(100 - 100 * received_count / max(sent_count, 1), 2)
        finally:
            run_command("ip", "rule", "add", "priority", "0", "table", "local")
            forwarder.kill()


def check_load_report(experiment: Experiment, report: dict[str, Any], lines_per_second: float) -> None:
    for name in ("failed_queries", "unacknowledged_lines"):
        experiment.expect_at_most(name, report["counters"][name], 0)
    experiment.expect_at_most("missing_goodput_fraction", 1 - report["figures"]["lines_per_second"] / lines_per_second,
                              MAX_MISSING_GOODPUT_FRACTION, is_speed=True)
    experiment.expect_at_most("insert_max_ms", report["latencies"]["insert"]["max_ms"], 2500, is_speed=True)


def _kill_machines(experiment: Experiment, lines_per_second: float) -> None:
    cluster = experiment.cluster
    flags = (f"--rate {lines_per_second} --senders {lines_per_second / LINES_PER_BATCH:.0f} --query-rate 20 --faults "
             f"--cluster-dir {cluster.directory}")
    os.setsid()  # The generator inherits this session, and must keep its schedule.
    _raise_priority(os.getpid())
    _prioritize_coordinators(cluster)
    with delay_internal_traffic(experiment), experiment.run_benchmark("load", flags) as report:
        time.sleep(20)
        leader = cluster.find_store_leader()
        if leader is None:
            raise ScenarioError("the store has no leader")
        other_machines = sorted({node.machine for node in cluster.nodes} - {leader.machine})
        convergence_seconds = []
        for machine in [leader.machine, *experiment.generator.sample(other_machines, 2)]:
            with experiment.injector.stop_processes(cluster.get_processes(machine)):
                time.sleep(OUTAGE_SECONDS)
            _prioritize_coordinators(cluster)
            convergence_seconds.append(round(cluster.wait_until_healthy(), 1))
            time.sleep(OUTAGE_SECONDS)
    for name in ("lines_per_second", "lines_per_cpu_second"):
        experiment.figures[name] = round(report["figures"][name])
    experiment.figures |= {"seconds_until_healthy": convergence_seconds, "insert": report["latencies"]["insert"]}
    check_load_report(experiment, report, lines_per_second)


def _make_scenario(node_count: int, shard_count: int, lines_per_second: float) -> Scenario:
    return Scenario(f"{node_count} nodes and {shard_count} shards at {lines_per_second:,.0f} lines/s; machines die",
                    lambda _: Layout(node_count, shard_count, "--threads 2", packed_machine_count=30),
                    lambda experiment: _kill_machines(experiment, lines_per_second))


FLOOR = _make_scenario(180, 60, 2e6)
MANY_NODES = _make_scenario(600, 600, 5e4)
