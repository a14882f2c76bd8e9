# One stalled disk made every deletion hang

Found by an independent tester (a model) of the operator's tools. `admin delete` printed nothing, and the lines stayed visible.

**Cause.** A scan may take hours, so the gateway relied on heartbeats, which a node with a stalled disk still sends.

**Fix.** The replica ends the request once its disk monitor reports a failure, and the gateway goes on to the next. A disk that stalls only reads is not detected.

**Test.** `test_deletion_passes_a_stalled_disk` in `tests/cluster/test_health.py`.
