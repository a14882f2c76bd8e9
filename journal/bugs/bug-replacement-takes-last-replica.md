# `replace-node` took a shard's last replica

**Found by** an independent tester (a model) of administration.

**How it showed.** With a shard's other two replicas down, the command started the move, and the shard's queries failed. With a dead
target it also exited with 0.

**Cause.** It planned as if every node were up. No planner knew whether a reachable replica was still rebuilding.

**Fix.** The command probes the nodes as self-repair does, and refuses a target that is down. Probes report the active
replicas, and a complete replica moves only while a peer is complete too. Status names a drain that waits.

It now [waits for both](bug-drain-beside-rebuild.md).

**Cost.** One round of probes for the command.

**Test.** `tests/cluster/test_interrupted_operations.py`, and `Placement.KeepsTheOnlyCompleteReplicaUntilAPeerHasRebuilt`.
