"""The coordination store loses its quorum, its data, or its latest entries."""

import signal
import time

from harness import poll_until

from .deployment import COORDINATORS, Deployment
from .scenario import Environment, FaultRun, register_faults, register_scenario, run_faults


@register_faults("P5", machine_count=4)
def lose_store_quorum(run: FaultRun) -> None:
    leader = run.cluster.find_store_leader()
    followers = [name for index, name in enumerate(COORDINATORS) if index != leader]
    with run.recorder.open_window("no store quorum", ["queries_succeed"], []):
        run.cluster.send_signal(signal.SIGSTOP, *followers)
        time.sleep(0.1)
        run.observe("two coordinators are frozen", 8, ["inserts_refused"])
        run.cluster.send_signal(signal.SIGCONT, *followers)
        run.recover()
        run.cluster.kill(*COORDINATORS)
        run.observe("all coordinators are down", 8, ["inserts_refused"])
    status = run.cluster.run_client("status")
    run.recorder.expect_equal("CLI4", "status without a quorum", [status.returncode, "UNAVAILABLE" in status.stdout],
                              [5, True])
    run.cluster.kill("node-3")
    for url in run.cluster.urls[:3] * 3:  # A fresh query needs the store or all three replicas of each shard.
        time.sleep(0.5)
        response = run.cluster.client.get(url, "/api/v1/query", query="{}", limit=10, allow_stale="true")
        run.recorder.expect_equal("M7", "lines of a query with allow_stale, without a store quorum and one node",
                                  len(response.parse_json()["lines"]) if response.is_ok else response.get_error(), 10)
    run.cluster.start("node-3")
    run.observe("no store quorum, and a node has restarted", 4, ["queries_succeed"], 3)
    run.cluster.start(*COORDINATORS)


@register_faults("P8b")
def lose_store_and_one_machine(run: FaultRun) -> None:
    run.cluster.erase_data(*COORDINATORS)
    run.cluster.start(*COORDINATORS)
    run.observe("the store is empty", 6, ["inserts_refused", "queries_succeed"])
    run.run_admin("P8b", "restore-log")
    run.recover()
    for lagging, lost in [(0, 1), (2, 0)]:
        run.cluster.cut_power(lagging)
        time.sleep(4)
        run.cluster.cut_power(*{0, 1, 2} - {lagging})
        run.cluster.erase_data(*COORDINATORS, f"node-{lost}")
        run.cluster.restore_power(0, 1, 2)
        run.observe("the store and one machine are empty", 4, ["inserts_refused"])
        run.run_admin("P8b", "restore-log")
        run.run_admin("P8b", "restore-log")
        run.recover()


@register_faults("P8c", machine_count=4, node_flags="--merge-fan-in 6 --log-retention-entries 30")
def roll_back_store(run: FaultRun) -> None:
    cases: list[tuple[bool, list[str]]] = [(False, []), (True, []), (False, ["node-0"]), (True, ["node-1"])]
    for restarts_nodes, lagging_names in cases:
        run.cluster.kill(*lagging_names)
        run.cluster.save_data(*COORDINATORS)
        time.sleep(5)
        run.cluster.roll_back_data(*COORDINATORS)
        if restarts_nodes:
            run.cluster.cut_power(0, 1, 2, 3)
        run.cluster.restore_power(0, 1, 2, 3)
        time.sleep(5)
        run.run_admin("P8c", "restore-log")
        run.recover()


@register_faults("P8c")
def roll_back_store_beside_lagging_replica(run: FaultRun) -> None:
    """A replica that agrees with the rolled-back store is alone with it, while clients keep reading and writing."""
    for restarts in [True, False]:
        if restarts:
            run.cluster.kill("node-0")
        else:
            run.cluster.send_signal(signal.SIGSTOP, "node-0")
        time.sleep(1.5)
        run.cluster.save_data(*COORDINATORS)
        time.sleep(5)
        run.cluster.kill("node-1", "node-2")
        run.cluster.roll_back_data(*COORDINATORS)
        run.cluster.restore_power(0)
        run.cluster.start(*COORDINATORS)
        run.cluster.send_signal(signal.SIGCONT, "node-0")
        time.sleep(7)
        run.cluster.start("node-1")
        time.sleep(3)
        run.give_up_node("P8c", 2)
        time.sleep(3)
        run.cluster.start("node-2")
        run.recover()


@register_faults("P8b", machine_count=4)
def interrupt_restore(run: FaultRun) -> None:
    """`restore-log` runs on a healthy cluster, and then while nodes and coordinators are killed."""
    run.run_admin("OP12", "restore-log")
    run.recover()
    for victim in ["node-0", "coordinator-1", "node-2"]:
        run.cluster.erase_data(*COORDINATORS)
        run.cluster.start(*COORDINATORS)
        time.sleep(2)
        run.cluster.client.send("POST", run.cluster.get_url(0), "/api/v1/admin/restore-log",
                                timeout=run.generator.uniform(0.1, 2))
        run.cluster.kill(victim)
        run.cluster.start(victim)
        time.sleep(2)
        run.run_admin("OP12", "restore-log")
        run.recover()


@register_faults("P8b", node_flags="--merge-fan-in 6 --log-retention-entries 10")
def bootstrap_lost_store_by_mistake(run: FaultRun) -> None:
    """The operator answers a lost store and an empty node with `cluster bootstrap`, and only then restores."""
    run.cluster.erase_data(*COORDINATORS, "node-0")
    run.cluster.restore_power(0, 1, 2)
    time.sleep(2)
    run.cluster.run_client("cluster", "bootstrap", "--config-dir", str(run.cluster.config_directory))
    time.sleep(6)
    run.run_admin("P8b", "restore-log")


@register_faults("P8b", node_flags="--merge-fan-in 6 --log-retention-entries 10 --part-interval 200ms")
def restore_from_trimmed_replica(run: FaultRun) -> None:
    """The store and one machine are lost while another replica is further behind than the log reaches."""
    for lagging, lost in [(0, 1), (1, 2)]:
        run.cluster.kill(f"node-{lagging}")
        time.sleep(10)
        run.cluster.cut_power(0, 1, 2)
        run.cluster.erase_data(*COORDINATORS, f"node-{lost}")
        run.cluster.restore_power(0, 1, 2)
        run.cluster.kill(f"node-{lost}")
        time.sleep(3)
        run.give_up_node("P8b", lost)
        time.sleep(8)
        run.observe("restored without the lost node", 3, ["inserts_succeed", "queries_succeed"], lost)
        run.cluster.start(f"node-{lost}")
        run.recover()


@register_scenario
def fill_store_to_its_quota(environment: Environment) -> None:
    """Another program fills the store with old revisions. The coordinators clear the alarm, also if one is down."""
    def fill_store(run: FaultRun) -> None:
        def is_refused() -> bool:
            try:
                run.cluster.run_etcdctl(0, "put", "filler", "x" * 120000)
            except RuntimeError as error:
                return "space exceeded" in str(error)
            return False

        for absent_names in [COORDINATORS[:0], COORDINATORS[2:]]:
            run.cluster.kill(*absent_names)
            run.recorder.expect_at_most("CHECKER", "seconds until the store is full", poll_until(is_refused, 90, 0), 90)
            run.recorder.expect_at_most("OP37", f"seconds until inserts succeed without {absent_names}", poll_until(
                lambda: run.workload.writers.send_attempt(run.workload.writers.create_batch(1, False),
                                                          run.cluster.urls[0]), 60), 60)
            run.cluster.start(*absent_names)
            run.recover()

    environment.recorder.add("scenario", promises=["OP37"])
    cluster = Deployment(environment.binary, environment.scratch_directory, environment.log_directory,
                         environment.recorder)
    cluster.create(3, 6, "", "--set=coordinator.etcd_flag=--quota-backend-bytes=8000000")
    run_faults(environment, cluster, fill_store, [])
