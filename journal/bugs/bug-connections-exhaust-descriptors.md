# Idle connections made intact parts count as damaged

**Found by** an independent tester (a model) of the limits.

**How it showed.** With a file limit of 1,024 and 760 idle connections at each node, queries failed and parts were quarantined.

**Cause.** Connections could take three quarters of the descriptors, and the cache of open parts the rest. `EMFILE` was reported as a
disk failure.

**Fix.** `DescriptorBudget` gives the cache half of what the connections can leave. `EMFILE`, `ENFILE` and `ENOMEM` are now
`overloaded`, and only a wrong checksum, a missing file or a read error quarantines a part, discards a mask or blames a peer.

That passed the original case, but not the new test: a query for lines with overlapping times holds every part open at once, cached
or not. `FilePool` now bounds all of them, and opens a further file for each read.

**Cost.** Below a file limit of about 240,000, fewer parts stay open: 3,576 instead of 16,384 at a limit of 65,536.

**Tests.** `tests/cluster/test_descriptors.py`.
