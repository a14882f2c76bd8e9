"""Checks what replicas said about their parts and logs."""

from .history import History
from .verdict import Verdict
from .workload import CONVERGENCE_SECONDS


def check_replicas(history: History, verdict: Verdict) -> None:
    rows_by_range: dict[tuple[int, ...], int] = {}
    for replica in history.events["replica"]:
        parts = replica["parts"]
        if replica["state"] != "active":
            verdict.check("P2", not parts, lambda: f"an inactive replica shows parts: {replica}")
            continue
        verdict.check("P2", [part[0] for part in parts] + [replica["last_block"] + 1]
                      == [replica["first_block"]] + [part[1] + 1 for part in parts],
                      lambda: f"the parts do not tile the blocks: {replica}")
        row_count = sum(part[2] for part in parts)
        key: tuple[int, ...] = (replica["shard"], replica["epoch"], replica["first_block"], replica["last_block"])
        if history.events["deletion"]:  # The same blocks then have fewer rows at a later position.
            key += (replica["position"], replica["log_position"])
        verdict.check("P2", rows_by_range.setdefault(key, row_count) == row_count,
                      lambda: f"the same blocks had {rows_by_range[key]} rows and {row_count} rows: {replica}")
    _check_logs(history, verdict)
    for convergence in history.events["convergence"]:
        part_sets = convergence["replicas"].values()
        verdict.check("P3", convergence["seconds"] <= CONVERGENCE_SECONDS and part_sets
                      and all(sets[0] is not None and sets == [sets[0]] * 3 for sets in part_sets),
                      lambda: f"no convergence after {convergence['seconds']:.1f} s: {convergence['replicas']}")


def _check_logs(history: History, verdict: Verdict) -> None:
    """An entry at or below an acknowledged position must never change. `restore-log` may discard later ones."""
    hashes: dict[tuple[int, int], str] = {}
    acknowledged: dict[str, int] = {}
    for event in sorted(history.events["log"] + history.events["insert"], key=lambda event: float(event["time"])):
        for shard, position in event.get("positions", {}).items():
            acknowledged[shard] = max(acknowledged.get(shard, 0), position)
        if event["kind"] == "log":
            entries = event["entries"]
            is_chain = all(second[0] == first[0] + 1 and second[2] == first[1]
                           for first, second in zip(entries, entries[1:]))
            forks = [entry for entry in entries if entry[0] <= acknowledged.get(str(event["shard"]), 0)
                     and hashes.setdefault((event["shard"], entry[0]), entry[1]) != entry[1]]
            verdict.check("LOG1", is_chain and not forks, lambda: f"shard {event['shard']} on {event['url']} at "
                          f"{event['time']:.3f} s: is_chain={is_chain}, changed entries {forks[:3]}")
