# A merge exceeded `--max-part-size`

**Found by** an independent tester (a model) of replication.

**How it showed.** Eight small parts with interleaved timestamps gave one of 77 kB under a limit of 20 kB.

**Cause.** The limit applied to the sum of the sources alone.

**Fix.** A result above the limit is discarded, and later runs do not cross the middle of its sources. The rewrite of a single
part is exempt, because a deletion waits for it.

**Cost.** The work of the discarded merge, once for each halving and process.

**Test.** `tests/cluster/test_part_size.py`.
