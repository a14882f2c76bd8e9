# Every abandoned attempt of a keyless insert was stored behind a TCP proxy

**Found by** an independent tester (a model), on real processes.

**How it showed.** A client gave up after 0.5 s and retried at the same node, through a proxy that forwards half-closes. An outage of 3.5 s left six copies.

**Cause.** After the end of its input, a node sent the start of the status line in one write, to provoke a reset. A proxy resets its connection only after further writes, so the attempt kept its key, and each retry drew a new one.

**Fix.** The node sends those bytes one at a time, 25 ms apart, as it already did before it starts a request. It sends the rest at once when the response is ready, so the fix costs no time.

A retry that arrives before the reset is [another bug](bug-keyless-retry-overtakes-reset.md).

**Test.** `test_attempt_that_is_abandoned_during_its_commit_passes_its_key_on_behind_a_tcp_proxy`.
