# A peer's stalled disk made a rebuild take minutes

**Found by** an independent tester (a model) of the core.

**How it showed.** A rebuild of 800 parts had not ended after 60 s beside a node with a stalled disk. Beside a dead node it took 2.6 s.

**Cause.** That node answers pings, so it stays responsive. The fetcher asked it first for every second part, and waited 4 s each time.

**Fix.** A node asks a source last for 30 s after a fetch from it has timed out. All of the node's shards share that record.

**Test.** `StalledDisk.DelaysARebuildByOneTimeout`.
