# An election stopped a lone replica while a coordinator was absent

**Found by** a model that compared the guarantees with those of `1eb9553`. It was a cost of [the rules for a diverged member](bug-diverged-member-acknowledges.md).

**How it showed.** Two coordinators started after an outage, and the third stayed away. Two replicas then failed. After a transfer of the store's leadership, the survivor refused every fresh read.

**Cause.** The absent member may have diverged. It then acknowledges entries without storing them, so the leader commits alone, and the other member can win an election without those entries.
Nobody can tell whether it took part, so every election ended the incarnation.

**Fix.** The loss shows on the old leader: raft never replaces an entry that a running member has committed, so that member applies nothing more. If the same two members apply a write in the old term and in
the new one, either they lost nothing that they applied, or the third has not diverged and raft is safe. A coordinator that still holds the lease then writes the new term into the heartbeat.

Two things could hide the loss. etcd does not flush its commit index, so a restarted leader may let the entry be replaced, and a member that rejoins has no log. So a coordinator first reads the heartbeat through
the log of the others, and waits for the lease time if it names an earlier term. A snapshot would also overwrite the member, but it takes 5,000 entries within the lease.

**Second fix.** An independent tester (a model) killed the leader within a second after the third coordinator had logged `voting`. No holder had asked that member yet, so no two members had written in both terms. That coordinator now
verifies all three itself, and removes the term from the heartbeat before it reports `voting`. That needs no lease. Beside an absent member, the report comes 2 s later. The tester's script passes. A cluster test that stopped the
holders also failed before this fix, but depended on timing, so only a unit test of that step remains.

**Rejected.** Waiting whenever the heartbeat names a term would delay the absent member's own return by 4 s.

**Cost.** One more write at each start of a member, and up to 4 s in the case above. If the verification fails, the next incarnation begins after 4 to 7 s instead of at once.

**Test.** `test_lone_replica_answers_after_an_election_while_a_coordinator_has_missed_a_cold_start`, and the unit tests `UnverifiedMember` and `DivergedMember`.
