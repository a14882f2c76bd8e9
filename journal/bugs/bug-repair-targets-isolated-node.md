# Self-repair moved a replica to a node that reached no peer

**Found by** an independent tester (a model) of the latest fixes, with a one-way partition and a dead node.

**How it showed.** The shard stayed at two copies for as long as the partition lasted, although three healthy nodes could have taken the replica.

**Cause.** The node answered probes, and [said that it reached no other](bug-isolated-observer-stops-moves.md), but the planner ignored that.

**Fix.** A node that reaches no other machine, or not the store, counts like one with a full disk: it receives no replica, and its incoming ones are redirected after `--repair-after`. Commands ignore the flag, because it can be
30 s old after a start, and would refuse a healthy node.

**Cost and limits.** A node that reaches only some peers is still a target.

**Test.** `SelfRepairTest.MovesNoReplicaToANodeThatReachesNoOtherAndRedirectsItsMove`.
