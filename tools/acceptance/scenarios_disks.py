"""Disks that are lost, old, corrupt, full, stalled or failed."""

import random
import signal
import time
from pathlib import Path

from harness import poll_until

from .scenario import FaultRun, register_faults


def damage_file(path: Path, generator: random.Random) -> None:
    """Flips a bit, zeroes a range, truncates the file or deletes it. The server may delete it first."""
    try:
        with path.open("r+b") as damaged_file:
            offset, choice = generator.randrange(max(path.stat().st_size, 1)), generator.random()
            damaged_file.seek(offset)
            original = damaged_file.read(512)
            damaged_file.seek(offset)
            if choice < 0.5 and original:
                damaged_file.write(bytes([original[0] ^ 0x10]))
            elif choice < 0.7:
                damaged_file.write(bytes(len(original)))
            elif choice < 0.9:
                damaged_file.truncate(offset)
            else:
                path.unlink()
    except FileNotFoundError:
        pass


def damage_files(run: FaultRun, name: str, pattern: str) -> None:
    paths = sorted(path for path in run.cluster.get_data_directory(name).glob(pattern) if path.is_file())
    run.cluster.note_action("damage_files", [name, pattern, len(paths)])
    run.recorder.expect_at_least("CHECKER", f"files that match {pattern}", len(paths), 1)
    for path in paths:
        damage_file(path, run.generator)


@register_faults("OP1 OP4", node_flags="--merge-fan-in 6 --log-retention-entries 20")
def lose_each_disk(run: FaultRun) -> None:
    for index in [0, 1, 2, 0]:
        with run.expect_service(f"empty disk on machine {index}", index):
            run.cluster.erase_data(*run.cluster.get_names(index))
            time.sleep(1)
            run.cluster.restore_power(index)
            run.recover()


@register_faults("OP2 OP4")
def restore_old_disk(run: FaultRun) -> None:
    """An old disk and a lagging one form a majority that knows nothing of the latest acknowledgements."""
    for old, lagging, current, roles in [(0, 1, 2, slice(-1, None)), (1, 2, 0, slice(-1, None)), (2, 0, 1, slice(2))]:
        run.cluster.save_data(*run.cluster.get_names(old)[roles])
        run.cluster.kill(f"node-{lagging}")
        time.sleep(5)
        run.cluster.roll_back_data(*run.cluster.get_names(old)[roles])
        run.cluster.kill(f"node-{current}")
        run.cluster.restore_power(old, lagging)
        time.sleep(5)
        run.cluster.restore_power(current)
        run.recover()


@register_faults("OP2")
def restore_old_disk_without_store(run: FaultRun) -> None:
    """The same, while the lagging node keeps running in a partition and the store cannot tell them."""
    run.cluster.save_data("node-0")
    run.cluster.machines[1].drop_packets(["tcp dport 3200", "tcp sport {3200, 3379}"], [])
    run.cluster.kill("coordinator-1")
    time.sleep(6)
    run.cluster.kill("coordinator-2", "node-2")
    run.cluster.roll_back_data("node-0")
    run.cluster.start("node-0")
    run.cluster.heal_network()
    time.sleep(8)
    run.cluster.start("coordinator-1", "coordinator-2")
    time.sleep(5)
    run.cluster.start("node-2")


@register_faults("OP3", node_flags="--merge-fan-in 6 --scrub-bandwidth 20MB")
def corrupt_parts(run: FaultRun) -> None:
    time.sleep(4)
    with run.expect_service("every part of a running node is damaged"):
        damage_files(run, "node-0", "shards/*/*.part")
        time.sleep(12)
    run.recorder.expect_at_least("OP3", "damaged parts that node-0 noticed",
                                 run.cluster.get_metric(0, "wintrail_corrupt_parts_total"), 1)
    with run.expect_service("every part of a stopped node is damaged", 0):
        run.cluster.kill("node-0")
        damage_files(run, "node-0", "shards/*/*.part")
        run.cluster.start("node-0")
        time.sleep(12)


@register_faults("OP3 OP4")
def corrupt_metadata(run: FaultRun) -> None:
    for name, pattern in [("node-0", "shards/*/log"), ("node-1", "cluster_map"), ("node-2", "shards/**/*"),
                          ("coordinator-0", "**/*.wal"), ("coordinator-1", "**/db"), ("node-1", "shards/*/log")]:
        with run.expect_service(f"damaged {pattern} of {name}", int(name[-1])):
            run.cluster.kill(name)
            damage_files(run, name, pattern)
            run.cluster.start(name)
            run.recover()


@register_faults("OP5", node_flags="--merge-fan-in 6 --reserved-disk 512MiB")
def fill_disks(run: FaultRun) -> None:
    """A coordinator frees over 100 MB when it discards its data. This reserve keeps the disk full for the node."""
    machines = run.cluster.machines
    with run.expect_service("one full disk"):
        machines[0].fill_disk()
        time.sleep(7)
    with run.expect_service("restart on a full disk", 0):
        run.cluster.kill("node-0")
        machines[0].fill_disk()
        run.cluster.start("node-0")
        time.sleep(4)
    machines[1].fill_disk()
    time.sleep(2)
    run.observe("two full disks", 6, ["inserts_refused"])
    for machine in machines:
        machine.free_disk()
    run.cluster.restore_power(0, 1)
    run.recover()
    run.observe("space is free again", 3, ["inserts_succeed", "queries_succeed"])


@register_faults("OP6", machine_count=4)
def stall_and_fail_disks(run: FaultRun) -> None:
    """The processes keep answering heartbeats while their disk does not work."""
    for index in [3, run.cluster.find_store_leader()]:
        with run.expect_service(f"stalled disk on machine {index}", index):
            run.cluster.note_action("stall_disk", index)
            run.cluster.machines[index].stall_disk(8)
            run.recover()
    for index in [3, run.cluster.find_store_leader()]:
        with run.expect_service(f"I/O errors on machine {index}", index):
            run.cluster.note_action("fail_disk", index)
            run.cluster.machines[index].fail_disk()
            time.sleep(7)
            run.cluster.kill(*run.cluster.get_names(index))
            run.cluster.machines[index].remount_disk()
            run.cluster.restore_power(index)
            run.recover()


@register_faults("OP3", node_flags="--scrub-bandwidth 50MB")
def corrupt_two_copies(run: FaultRun) -> None:
    """Only the third copy is intact. The other two replicas must then serve every line without it."""
    run.run_admin("OP3", "merges", "pause")
    time.sleep(2)
    paths = [path for name in ["node-0", "node-1"] for path in run.cluster.get_data_directory(name).glob("*/*/*.part")]
    time.sleep(2)
    originals = {path: path.read_bytes() for path in paths if path.exists()}
    with run.expect_service("two damaged copies"):
        for path in originals:
            damage_file(path, run.generator)

        def is_repaired() -> bool:
            return all(any(candidate.read_bytes() == content for candidate in path.parent.glob(
                path.name.split("-")[0] + "*.part")) for path, content in originals.items())

        run.recorder.expect_at_most("OP3", "seconds until every damaged file is replaced",
                                    poll_until(is_repaired, 120), 120)
    run.cluster.erase_data("node-2")
    run.cluster.start("node-2")


@register_faults("OP3", node_flags="--merge-fan-in 6 --scrub-bandwidth 50MB")
def swap_files(run: FaultRun) -> None:
    """Each file is intact in itself, but holds another part or another shard's log."""
    name = "node-0"
    for pattern, is_running in [("*.part", True), ("*.part", False), ("log", False)]:
        with run.expect_service(f"swapped {pattern} files of {name}", 0):
            if not is_running:
                run.cluster.kill(name)
            else:
                run.cluster.send_signal(signal.SIGSTOP, name)
            paths = sorted(run.cluster.get_data_directory(name).glob(f"shards/*/{pattern}"),
                           key=lambda path: path.stat().st_size)
            contents = [path.read_bytes() for path in paths]
            for path, content in zip(paths, contents[1:] + contents[:1]):
                path.write_bytes(content)
            run.cluster.send_signal(signal.SIGCONT, name)
            run.cluster.start(name)
            time.sleep(6)
            run.recover()
