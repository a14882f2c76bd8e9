# Status counts an unwritable replica behind a broken link

**Found by** an independent tester (a model) of replica moves and status.

**How it showed.** node-1 and node-2 had read-only shard directories, and their link was broken. Every insert got 503 `disk_failure`, while status at node-1 said `accepts_inserts: true`, which breaks MON1 and MON3. No data was lost.

**Cause.** `can_store_copy` in `src/server/shard_health.cpp` assumes that a node without a status can write if the writer reaches it.

**Fix.** Status now reports the outcome of each shard's latest insert (`057f5fc2`), instead of predicting it from probes alone. The opposite assumption would call a working shard unavailable, so the writer would have to report its peers' disk errors.
