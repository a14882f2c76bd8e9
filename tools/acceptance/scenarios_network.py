"""Partitions, broken links and packet loss."""

import time

from .scenario import FaultRun, register_faults

_STORE_PORTS = "{3379, 3380}"


@register_faults("P7", machine_count=4)
def isolate_one_machine(run: FaultRun) -> None:
    """Clients still reach the isolated node, so it has every chance to answer from stale data."""
    for is_one_way in [False, True, False]:
        index = run.cluster.find_store_leader()
        with run.expect_service(f"isolation of machine {index}, is_one_way={is_one_way}", index):
            run.cluster.disconnect(index, [0, 1, 2, 3], is_one_way)
            time.sleep(7)
            run.cluster.heal_network()
            run.recover()


@register_faults("P7")
def break_single_links(run: FaultRun) -> None:
    machines = run.cluster.machines
    for first, second in [(0, 1), (1, 2)]:
        with run.expect_service(f"no link between machines {first} and {second}", first, second):
            run.cluster.disconnect(first, [second])
            time.sleep(6)
            run.cluster.heal_network()
            run.recover()
    with run.expect_service("node-0 reaches the store but no peer", 0):
        machines[0].drop_packets(["tcp dport 3200", "tcp sport 3200"], [])
        time.sleep(7)
        run.cluster.heal_network()
        run.recover()
    run.cluster.kill("coordinator-1")
    with run.expect_service("node-1 reaches its peers but not the store", 1):
        machines[1].drop_packets([f"tcp sport {_STORE_PORTS}"], [])
        time.sleep(7)
        run.cluster.heal_network()
    run.cluster.start("coordinator-1")


@register_faults("P3", machine_count=4)
def lose_packets(run: FaultRun) -> None:
    for percent, seconds in [(2, 8), (10, 10), (35, 8)]:
        for machine in run.cluster.machines:
            machine.drop_packets([f"numgen random mod 100 < {percent}"], [])
        time.sleep(seconds / 2)
        run.cluster.kill(f"node-{percent % 4}")
        time.sleep(seconds / 2)
        run.cluster.start(f"node-{percent % 4}")
    run.cluster.heal_network()
