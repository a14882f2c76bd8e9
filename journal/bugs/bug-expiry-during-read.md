# An answer lacked lines that its positions covered

**Found by** an independent tester (a model), in a recorded history with a short retention.

**How it showed.** Two reads reported position 463, but lacked lines that entry 464 dropped.

**Cause.** A later round of a log query reads the blocks of the first round, but from the replica's newest snapshot.

**Fix.** Before the first page of a streamed answer is sent, every replica of its shards leases its snapshot to that answer, so it
also survives a failover. If a replica has already removed lines, the query starts again, with a lease from its first round on. It
does so once even if its first page took over half of the time limit. The gateway renews the lease for up to 10 minutes, and ends it with the answer.

Each reply also names its first block, bounds the timestamps of its oldest parts, and gives the position of the tenant's last
deletion. So an answer without a lease fails instead of lacking lines.

**Failed attempt.** The first fix had only those checks. A deletion's lines were left out so that no export ended, and another
independent tester (a model) showed that the expiry of other services' lines reset an answer.

A query of over 1,000 lines used to start with a lease. Ending it took a call to all three replicas of every shard, and id lookups
are such queries: in the main job, 4,500 calls a second. Without those, the event loops of a shard's replicas take 47 ms a second instead of 52.

**Cost.** Expiry or a deletion during the first page repeats that page. After a deletion, both attempts share one time limit. A streamed answer starts one round trip later, or 200 ms beside a frozen node. It keeps replaced and expired files on three
disks, and delays a deletion's completion, for up to 10 minutes, or about one after its gateway's death.

**Tests.** `changing_shards_test.cpp` and `late_lease_test.cpp` in `tests/unit/query`, and `test_streamed_answer_reflects_its_positions_through_a_deletion` in
`tests/cluster/test_tail_completeness.py`.
