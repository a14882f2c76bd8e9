# A request whose TLS handshake waited at a paused node was stored again

**Found by** an independent tester (a model) of [the proofs for batch keys](bug-paused-writer-stores-batch-again.md).

**How it showed.** A first attempt connected to a paused node, and another node acknowledged its retry. After a pause beyond the window, the first attempt was stored too.

**Cause.** The client sends its request only after the handshake, so the request seemed to have just arrived.

**Fix.** The time from the arrival of the client's hello to the end of the handshake counts as a wait of the connection's first request.

**Cost.** One system call for each handshake. A connection that was opened during a long pause and used only later may get one needless refusal.

**Test.** `test_request_whose_tls_handshake_waited_at_a_paused_node_stores_no_second_copy`.
