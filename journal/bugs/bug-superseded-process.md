# A superseded process vouched for a stale read

**Found by** an independent tester (a model) of administration.

**How it showed.** Two replicas froze. One was started again at another address, and acknowledged inserts with the third.
When the frozen processes thawed, one confirmed the other's freshness, and a query omitted those lines.

**Cause.** Nothing fenced the old process until its next poll, and open connections kept using the old address.

**First fix.** A replica relies on a peer, or confirms an entry, only within 5 s of a poll of the map. A process that registers
a new address starts its replicas 5 s later. A connection closes when the peer's address changes. That left two bugs:

- Failed polls extend the time, so two running processes that were cut off from the store and the third replica still answered.
- A pause of 6 s at every replica, while the store had no quorum, stopped queries until the store returned. An independent
  tester (a model) found this.

**Second fix.** To the two old processes, the partition looks like two dead coordinators and one dead replica. To the new process it
looks like two dead machines. One side must wait, and it is the new process, because an operator is present there and can give a
machine up. The store's evidence now names the address for which it counts, so the new process needs every peer to know its address.
A flag in memory was rejected, because a restart after the registration would lose it. Replies carry checksums of the
replicas' addresses, so a peer that knows the new address no longer vouches for the old process.

The same checksums end the outage: every quorum of a new process includes a replica that knows its address, so agreeing answers from all
other replicas replace the poll.

**Cost.** A node at a new address waits 5 s, and for both other replicas or `restore-log --give-up`. So two lost disks that return at
new addresses need `--allow-data-loss`. Each reply grows by about 35 bytes. A paused replica that reaches neither the store nor both peers answers no fresh read.

**Still open.** If copies of two replicas' disks start at new addresses together, each answers for the other's old process. That equals
a cluster whose addresses changed during a power cut, which must resume unaided. A give-up of a running machine has the same effect, on the operator's word.

**Last attempt.** We built the other choice, in which failed polls extend nothing. It ended the stale answer of a given-up replica on real processes. It also stopped
every query of a shard with one dead replica while the store had no quorum, which the guarantees promise and `PausedReplicasAnswerWithoutTheStoreOnceAllHaveMet` checks.
The two old processes receive the same messages in both cases, so no rule of theirs can pass both tests. It was undone.

**No fix for the pause.** The guarantees promise queries with two coordinators down. With a replica down too, they stop once both other replicas have paused for over 5 s, or one has restarted. Take A and B, which then
hear only each other. In a second run C and the store are healthy behind a partition, and during the pause the operator gave up B and started A elsewhere, so that A's successor and C acknowledge inserts. A and B receive the same
messages at the same times in both runs, so if they answer in the first, they answer stale in the second. The new processes cannot wait for them, because a give-up exists for a machine that never answers. A restarted A
is in the same position as one whose disk went back after it had acknowledged an insert with C. Replicas that run without a pause do answer, which is the stale answer above: there the outage of the store alone would stop them.

**Test.** `tests/cluster/test_superseded_process.py`, `tests/cluster/test_pause_in_store_outage.py` and
`tests/simulation/address_change_test.cpp`, each of which has tests that are expected to fail.
