# One stalled disk made every deletion hang

Found by an independent tester (a model) of the operator's tools. `admin delete` printed nothing, and the lines stayed visible.

**Cause.** A scan may take hours, so the gateway relied on heartbeats, which a node with a stalled disk still sends.

**Fix.** The replica ends the request once its disk monitor reports a failure, and the gateway goes on to the next.

**Second fix.** The monitor tested only writes. Each thread now publishes the start of its current read, and one that has taken 5 s counts as a disk failure.
Such a node also leaves its merges to the next replica. A test read was rejected, because a bad sector stalls only the reads of its file. It costs one clock reading for each read.

**Test.** `test_deletion_passes_a_stalled_disk` in `tests/cluster/test_health.py`.
