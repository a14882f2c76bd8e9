# Coordinators diverged within one raft term

**Found by** a model that wrote the tests of diverged stores, once and by accident.

**How it showed.** It reproduced in six of six runs: stop all three members and copy two disks, start all and write, freeze the
third, and start the other two on their copies. Their election repeats the term, and the frozen member later follows them with other data. In
those runs the markers' revisions differed, and the member was discarded within 25 s. With equal revisions it never was.

**Cause.** Raft takes two logs for equal if an entry has the same index and term. The supervisor compared only one key.

**Fix.** A member compares etcd's hash of all keys with the others' after each start, failure or freeze, and every ten minutes.
A freeze now also restarts the marker comparisons at once. Raising the term after an unchecked start was rejected: etcd elects a leader before its
supervisor can act.

**Cost.** Each comparison makes the three members read their databases. A diverged member still answers for some seconds, during
which the replicas' hash chains are the defence.

**Later** the term was raised after all, [before etcd starts](bug-diverged-member-acknowledges.md).

**Test.** `test_member_with_other_values_at_equal_revisions_rejoins` in `tests/cluster/test_diverged_store.py`.
