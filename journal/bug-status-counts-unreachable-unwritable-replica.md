# Status counts an unwritable replica behind a broken link (open)

**Found by** an independent tester (a model) of replica moves and status.

**How it showed.** node-1 and node-2 had read-only shard directories, and their link was broken. Every insert got 503 `disk_failure`, while status at node-1 said `accepts_inserts: true`, which breaks MON1 and MON3. No data was lost.

**Cause.** `can_store_copy` in `src/server/shard_health.cpp` assumes that a node without a status can write if the writer reaches it.

**Fix.** None was tried. The opposite assumption would call a working shard unavailable, so the writer would have to report its peers' disk errors.

**Test.** `StatusReportTest.UnwritableReplicaBehindABrokenLinkDoesNotCount` is a strict expected failure. Its report lacks node-2's error, as node-1's does, so a fix must add that to the test.
