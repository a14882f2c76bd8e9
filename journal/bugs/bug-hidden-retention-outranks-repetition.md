# A hidden retention outranked a command that succeeded on its repetition

**Found by** an independent tester (a model), on real processes. It is the remainder of [an earlier fix](bug-last-failing-seeds.md).

**How it showed.** A rollback of the store hid a retention of 5s on one node. `set-retention 90d` failed, and its repetition succeeded. When the node
returned, 5s applied, and lines were dropped.

**Cause.** The first attempt kept the version, and failed before raising it. The repetition found its value in the map, and raised nothing. By
reading, there were three more gaps. One shard's answer passed for proof of the highest version. A shortening waited for no record, although it can be
longer than a hidden value. And a tie with a hidden setting could undo the shortening of another tenant.

**Fix.** One loop serves every change, and relies on no earlier attempt. It reads the logged version from two current replicas of each shard, then
raises the version and waits for every shard's record. If a node is absent, it raises twice, so that no tie remains. The value applies with the first
write, even if the command cannot complete.

**Options.** Waiting for a confirmation of exactly the kept version trusts one replica, whose memory may be old. Raising a version only once *every*
shard has logged it would refuse a second shortening while one shard's disks are full.

**Cost.** A shortening takes about a second more, and any change one more while a node is absent. While a shard lacks two replicas, a shortening
applies but gets 503.

**Tests.** The suite `HiddenRetention`.
