# An answer lacked lines that its positions covered

**Found by** an independent tester (a model), in a recorded history with a short retention.

**How it showed.** Two reads reported position 463, but lacked lines that entry 464 dropped.

**Cause.** A later round of a log query reads the blocks of the first round, but from the replica's newest snapshot.

**Fix.** Before the first page of a streamed answer is sent, every replica of its shards leases its snapshot to that answer, so it
also survives a failover. If a replica has already removed lines, the query starts again, with a lease from its first round on. A
query of over 1,000 lines starts that way. The gateway renews the lease for up to 10 minutes, and ends it with the answer.

Each reply also names its first block, bounds the timestamps of its oldest parts, and gives the position of the tenant's last
deletion. So an answer without a lease fails instead of lacking lines.

**Failed attempt.** The first fix had only those checks. A deletion's lines were left out so that no export ended, and another
independent tester (a model) showed that the expiry of other services' lines reset an answer.

**Cost.** A streamed answer starts one round trip later, or 200 ms beside a frozen node. It keeps replaced and expired files on three
disks, and delays a deletion's completion, for up to 10 minutes, or about one after its gateway's death.

**Tests.** `tests/unit/query/changing_shards_test.cpp`, and `test_streamed_answer_reflects_its_positions_through_a_deletion` in
`tests/cluster/test_tail_completeness.py`.
