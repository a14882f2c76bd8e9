# A keyless retry that overtook its first attempt's reset was stored twice

**Found by** an independent tester (a model), on real processes.

**How it showed.** A client with a round trip of 10 ms timed out, and retried at once on a pooled connection to the same node.

**Cause.** A request whose input has ended may still have a listening client, so it releases its key only at a reset, a round trip later. The retry drew a new key meanwhile.

**Fix.** A keyless insert waits while another with an equal body size is in that state: until that one ends, and for at most 1 s after the end of its input. It only waits, so two acknowledged requests still
store two copies. Releasing the key at the end of the input would lose an event of a client that half-closes.

**Cost.** That wait, which a half-closing client can also cause for an unrelated body of the same size.

**Limit.** A retry that the node starts before it sees the end of the first attempt's input equals a second event, and is stored.

**Test.** `test_equal_request_before_a_reset_is_a_retry_only_if_the_reset_comes`.
