# The supervisor wrote into a write-ahead log that it did not understand

**Found by** a model that reviewed [the raise of the raft term](bug-diverged-member-acknowledges.md).

**How it would show.** With a later etcd that adds a record type, a field or a frame flag, an unchecked start appended a raft state all the same. It would have dropped a new field of that state, and cut off
an unknown frame that looked torn. No released etcd is known to write one.

**Cause.** The parser skipped whatever it did not know.

**Fix.** A frame header, record type or field that etcd 3.4 and 3.5 do not write ends the attempt before any file changes. A list of versions was rejected, because the binary's version does not
say which release wrote the log.

**Cost.** With such an etcd the coordinator warns, and starts without the raise, like a member of an external etcd. Refusing to start would turn every power cut into an outage.

**Test.** `RaftTerm.LeavesALogWithAnUnknownLayoutUnchanged`. With Debian's etcd 3.5.16, all of `coordination_tests` pass, and so do `test_coordinators.py`, `test_diverged_store.py` and `test_external_store.py`. 3.6 was not run.
