# `add-shards` created a shard that no replica could start

**Found by** an independent tester (a model) of recovery, as a lead. It reproduced in two of two runs with real nodes of `1eb9553`.

**How it showed.** `restore-log` had run, and an upgraded gateway added a shard whose three replicas ran `1eb9553`. The command failed after 30 s and advised a repetition, status
showed an unavailable shard, and every backup failed until one of the three was upgraded. No line was lost, and queries worked.

**Cause.** Such a shard [begins with a `StartEpoch`](bug-given-up-shard-returns.md), from which `1eb9553` cannot start, and nothing checked the nodes' release.

**Fix.** Before it changes the map, the command asks the nodes that can take replicas. If three of them answer as `1eb9553` does, it refuses at once and asks for the upgrade.
Checking each shard's placement instead was rejected: shards are created in several transactions, so a late refusal would leave the earlier ones.

**Cost and limits.** One field in the settings reply, and one round of messages. It also refuses a placement that would have given each new shard an upgraded replica. A node that does not answer counts as an old one if another has answered as one; at first it did not, which a tester (a model) used to pass the check.

**Test.** `GivenUpShard.IsNotAddedAgainWhileThreeNodesCannotStartIt`, which emulates the earlier reply.
