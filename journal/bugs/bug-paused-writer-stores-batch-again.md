# A paused writer or gateway stored acknowledged batches again

**Found by** an independent tester (a model), on real processes. The paused gateway was a documented limit.

**How it showed.** A node was paused for longer than the deduplication window. When it resumed, it stored batches that had been sent once and acknowledged.

**Cause.** The gateway pushed a piece, got no reply, and sent it to the standby. The first message stayed in the writer's socket, and the writer counted its timeout from the
moment at which it read it. A first attempt had no age, a small stated age was set to zero, and no age included a wait in a socket.

**Fix.** Every piece has an origin, and is appended only with a proof that the index has every key since ([the two proofs](../../docs/internals/replication.md#forgotten-batch-keys)).
The HTTP server reads the request's arrival from `TCP_INFO`. A key lookup that is answered late is repeated. A request without an old stated age gets 503, because shippers discard a batch after a 409.

| Option | Verdict |
|---|---|
| Stamp each message with the gateway's wall clock | One fast clock hides a pause of the same length. |
| Return the writer's monotonic time to it | It stands still in a suspended virtual machine, and each failover needs a new exchange. |
| Ask the gateway at every commit whether it still waits | A round trip for every insert. It is the second proof. |
| Return a block number from an earlier acknowledgement | Chosen. It needs no clock, and the standby can check it too. |

**A wrong first design** counted from the request's arrival. A retry without an age that arrives after 30 minutes, and then waits for 40, has its first copy before that arrival.
So every request counts as a retry of 7/8 of the window, and an acknowledgement names a block of that age instead of the newest.

**Cost.** One `getsockopt` for each HTTP request, and two integers in each shard's batch and outcome. A gateway's first message to a shard that has forgotten any key takes one more round trip, and so does the first
after three minutes without one, and an old retry. A request that has waited in the cluster for over 225 s is refused unless the shard has been down.

**Limits.** A gateway whose monotonic clock stops with its machine understates the age of the requests that it holds. A gateway of release 0.4.0 sends no block, and is trusted as before.

**Tests.** `ForgottenKeys` in `tests/simulation/forgotten_key_test.cpp`, and `test_request_that_waited_at_a_paused_node_stores_no_second_copy`. Seeds with a short window pause a node beyond it,
and no longer excuse a copy by a wait in the cluster. They find the planted bugs `trust-later-block` and `ignore-message-transit`, the latter rarely.
