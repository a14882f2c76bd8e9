"""Machines that crash, freeze, restart and lose power."""

import signal
import time

from .scenario import FaultRun, register_faults


@register_faults("OP7", machine_count=4, node_flags="")
def restart_in_turn(run: FaultRun) -> None:
    run.observe("no fault", 15, ["inserts_steady", "inserts_succeed", "queries_succeed"])
    for index in range(4):
        with run.expect_service(f"SIGTERM of machine {index}", index):
            for name in run.cluster.get_names(index):
                run.recorder.expect_equal("OP7", f"exit status of {name}", run.cluster.terminate(name), 0)
            run.cluster.restore_power(index)
            run.recover()


@register_faults("P1", machine_count=4, node_flags="")
def cut_power_of_one_machine(run: FaultRun) -> None:
    for choice in [None, 3, None, None]:
        index = run.cluster.find_store_leader() if choice is None else choice
        with run.expect_service(f"power cut of machine {index}", index):
            run.cluster.cut_power(index)
            time.sleep(6)
            run.cluster.restore_power(index)
            run.recover()


@register_faults("P7", machine_count=4, node_flags="")
def freeze_one_machine(run: FaultRun) -> None:
    for choice, seconds in [(None, 7), (3, 5), (None, 1.2), (None, 0.4), (None, 5)]:
        index = run.cluster.find_store_leader() if choice is None else choice
        with run.expect_service(f"freeze of machine {index} for {seconds} s", index):
            run.cluster.send_signal(signal.SIGSTOP, *run.cluster.get_names(index))
            time.sleep(seconds)
            run.cluster.send_signal(signal.SIGCONT, *run.cluster.get_names(index))
            run.recover()


@register_faults("P8a")
def cut_power_everywhere(run: FaultRun) -> None:
    for _ in range(3):
        run.cluster.cut_power(0, 1, 2)
        run.cluster.restore_power(0, 1, 2)
        time.sleep(run.generator.uniform(0.2, 1.5))
        run.cluster.cut_power(0, 1, 2)
        run.cluster.restore_power(0, 1, 2)
        run.recover()
        time.sleep(run.generator.uniform(0, 2))


@register_faults("P8a OP4")
def cut_power_everywhere_and_lose_one_machine(run: FaultRun) -> None:
    """With one machine away, each acknowledged line has only two copies, and one of those is then destroyed."""
    for lagging, lost in [(0, 1), (2, 0), (1, 2)]:
        run.cluster.cut_power(lagging)
        time.sleep(4)
        run.cluster.cut_power(*{0, 1, 2} - {lagging})
        run.cluster.erase_data(*run.cluster.get_names(lost))
        run.cluster.restore_power(lagging, lost)
        time.sleep(3)
        run.cluster.restore_power(0, 1, 2)
        run.recover()


@register_faults("AV2")
def lose_two_replicas(run: FaultRun) -> None:
    run.cluster.kill("node-0")
    time.sleep(3)
    run.cluster.kill("node-1")
    time.sleep(0.5)
    run.observe("two nodes down", 8, ["inserts_refused"], 0, 1)
    run.cluster.start("node-0", "node-1")
    run.recover()
    run.cluster.erase_data("node-2")
    run.cluster.start("node-2")
    time.sleep(0.3)
    run.cluster.kill("node-0")
    time.sleep(5)
    run.observe("one node down while another was rebuilding", 4, ["inserts_succeed", "queries_succeed"], 0)
    run.cluster.start("node-0")
