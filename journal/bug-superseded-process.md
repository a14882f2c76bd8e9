# A superseded process vouched for a stale read

**Found by** an independent tester (a model) of administration.

**How it showed.** Two replicas froze. One was started again at another address, and acknowledged inserts with the third.
When the frozen processes thawed, one confirmed the other's freshness, and a query omitted those lines.

**Cause.** Nothing fenced the old process until its next poll, and open connections kept using the old address.

**Fix.** A replica relies on a peer, or confirms an entry, only within 5 s of a poll of the map. A process that registers
a new address starts its replicas 5 s later. A connection closes when the peer's address changes.

**Cost.** Those 5 s. A process that was paused for longer during an outage of the store answers no fresh read until the
store returns; the other replicas do.

**Still open.** Failed polls extend the time, so two running processes that are cut off from the store and the third
replica still answer. To them, that looks exactly like two dead coordinators and one dead replica, where queries must
continue. To the new process it looks exactly like two dead machines, where a new disk must start. One of the two must be
given up to close this. Both ordinary faults would then stop a shard, for a case that needs a node to be started twice.

**Test.** `tests/cluster/test_superseded_process.py`, in which the partition is expected to fail.

**A new outage.** An independent tester (a model) showed that a pause of 6 s at every replica, while the store has no quorum, now stops queries until the
store returns. A resumed process cannot tell whether it was superseded meanwhile, so the fix stays: the old bug was a wrong answer.
`tests/cluster/test_pause_in_store_outage.py` is expected to fail.
