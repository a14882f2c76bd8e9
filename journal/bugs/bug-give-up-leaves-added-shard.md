# A give-up succeeded, but an added shard stayed unavailable

**Found by** an independent tester (a model) of the core, once. A model reproduced it in the simulator, by cutting the power at eleven times during `add-shards`, with each kind of loss of the store.

**How it showed.** `restore-log --give-up` returned 200, and the added shard's replicas went on waiting for the given-up machine.

**Cause.** There were two.

- If `add-shards` was interrupted before a surviving replica had a log, the command only wrote an empty log. It recorded no evidence, so both replicas waited for the third.
- A node opens its replica of an added shard once it has saved the map. One that had the map only from this command answered that it held no replica, so the evidence did not name its process. The evidence also
  names the store's incarnation, but just after the store's return that is still the lost one.

**Fix.** With consent and one replica missing, the command waits until a replica has taken the empty log, and then restores that like any other. Writing the evidence with the empty log was rejected: that path does not skip the
positions that the missing log may have used. A give-up also waits up to 2 s for a placed node to open its replica.

**Cost and limits.** Those waits. A node that needs longer still leaves the shard waiting, and status asks for the command again.

**Test.** `GiveUpOfAddedShard` in `tests/simulation/incomplete_give_up_test.cpp`. Of 792 interruptions, 195 shards stayed unavailable before, 3 after the first change, and none after both.
