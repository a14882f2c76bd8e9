"""Seeded random combinations of faults."""

import signal
import threading
import time
from concurrent.futures import ThreadPoolExecutor

from .scenario import FaultRun, register_faults


def _inject_random_fault(run: FaultRun, index: int) -> None:
    """Injects a fault that keeps the machine's data."""
    cluster, generator = run.cluster, run.generator
    name, choice = generator.choice(cluster.get_names(index)), generator.randrange(6)
    if choice == 0:
        cluster.cut_power(index)
    elif choice == 1:
        cluster.kill(name)
    elif choice == 2:
        cluster.send_signal(signal.SIGSTOP, name)
    elif choice == 3:
        cluster.disconnect(index, generator.sample(range(len(cluster.machines)), 3), generator.random() < 0.5)
    elif choice == 4:
        cluster.note_action("lose_packets", index)
        cluster.machines[index].drop_packets(["numgen random mod 100 < 25"], [])
    else:
        cluster.note_action("fill_disk", index)
        cluster.machines[index].fill_disk()


def inject_random_faults(run: FaultRun, round_count: int = 4) -> None:
    """Each round damages the data of at most one node, and gives any machine faults that keep its data."""
    cluster, generator, indexes = run.cluster, run.generator, range(len(run.cluster.machines))
    for _ in range(round_count):
        victim = f"node-{generator.choice(indexes)}"
        cluster.save_data(victim)
        for step in range(7):
            _inject_random_fault(run, generator.choice(indexes))
            if step == 3:
                cluster.get_machine(victim).free_disk()
                generator.choice([cluster.erase_data, cluster.roll_back_data])(victim)
            time.sleep(generator.uniform(0.1, 1.5))
            for index in indexes:
                if step == 6 or generator.random() < 0.5:
                    cluster.machines[index].free_disk()
                    cluster.send_signal(signal.SIGCONT, *cluster.get_names(index))
                    cluster.restore_power(index)
        time.sleep(1)
        cluster.restore_power(*indexes)
        run.recover()


@register_faults("P1", node_flags="--merge-fan-in 3 --part-interval 100ms --log-retention-entries 15")
def mix_faults_on_three_machines(run: FaultRun) -> None:
    inject_random_faults(run)


@register_faults("P1", machine_count=5, node_flags="--merge-fan-in 4 --part-interval 200ms --reproduce-merges "
                                                   "--log-retention-entries 40")
def mix_faults_on_five_machines(run: FaultRun) -> None:
    inject_random_faults(run)


@register_faults("OP11", machine_count=5, node_flags="--merge-fan-in 4 --part-interval 200ms --repair-after 1s")
def mix_faults_with_eager_repair(run: FaultRun) -> None:
    inject_random_faults(run)


@register_faults("P6")
def send_equal_lines_through_faults(run: FaultRun) -> None:
    """Equal lines without a key or a time are separate events, so each acknowledged one must be stored."""
    is_stopping, cluster = threading.Event(), run.cluster

    def send_lines(index: int) -> int:
        count = 0
        while not is_stopping.wait(0.05):
            count += cluster.client.send("POST", cluster.urls[index % 3], f"/api/v1/insert?service=equal-{index % 2}",
                                         b"failed\n", timeout=[0.5, 8][index // 6 % 2]).status == 200
        return count

    with ThreadPoolExecutor(24) as executor:
        counts = executor.map(send_lines, range(24))
        try:
            inject_random_faults(run)
        finally:
            is_stopping.set()
    answer = cluster.client.get(cluster.urls[0], "/api/v1/query", query='sum(count_over_time({service=~"eq.*"}[1h]))')
    run.recorder.expect_at_least("P6", "stored equal lines, against the acknowledged ones",
                                 answer.parse_json()["series"][0]["values"][0][1], sum(counts))
