# Rollbacks that no lease can show

**Found by** a model's reading of the documented limits: an external etcd that is restored within 4 s, a process that is
restored with its memory, and nodes of 0.1.0 can each start a second history.

**Fixed.** After a fast restore, a lone replica trusted its lease until its next poll, and answered stale. The read that
proves freshness now returns the heartbeat too, and an earlier one ends the lease at once. If a second history does arise,
[the other branch is recovered](bug-fork-taken-for-prefix.md) instead of deleted.

**What no fix can reach.** In each remaining case the running processes see exactly what they would see in a healthy run:

- A replica that was cut off has seen nothing later than the snapshot. If etcd returns with that snapshot within the lease
  time, that equals an election in which nothing was written. The raft term does not help, since a restored etcd can have
  the same one. Refusing after every pause of the store would end the availability of one machine's loss.
- A process that is restored with its memory has, by definition, no trace of what it confirmed later.
- A node of 0.1.0 runs its own start rule.

**Test.** `DamagedStore.LoneReplicaNoticesARestoreThatWasShorterThanTheLease`.
