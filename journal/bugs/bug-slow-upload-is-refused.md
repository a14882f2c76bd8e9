# A slow upload was refused on every attempt

**Found by** an independent tester (a model) of [the proofs for batch keys](bug-paused-writer-stores-batch-again.md), which caused it. No release has it.

**How it showed.** A new batch of 28 MB at 100 kB/s got 503 on a busy shard, without a fault. So did any upload of over 225 s.

**Cause.** Any request counts as a retry of 7/8 of the window. That age counted from its first byte, so the upload used up the rest.

**Fix.** The assumed age starts later by the time for which the node waited for the client's body. A stated age still counts from the first byte.

**Rejected.** Counting from the last byte. A paused node receives the end of a large, abandoned body only when it resumes. So each wait ends when its bytes arrived, and at its timeout at the latest.

**Cost.** One system call after each wait of over 100 ms for a body.

**Tests.** `test_slow_upload_is_stored`, `Gateway.AddsTheUploadTimeOnlyToAStatedAge`. `test_request_that_waited_at_a_paused_node_stores_no_second_copy` now also pauses a node within an upload.
