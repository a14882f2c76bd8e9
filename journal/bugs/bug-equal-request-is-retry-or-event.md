# A small keyless batch was stored twice, and an equal batch under a constant key once

**Found by** an independent tester (a model), in 3 recorded histories: a client gave up after 11 to 100 ms, and retried at once at the same node. The other cases were documented limits.

**Trace.** Eight clients sent 5,647 keyless batches to one node of release 0.4.0, gave up after 1 to 40 ms, and retried at once. Of the 4,674 that gave up, 16 had two copies. The node had counted 5,663 acknowledgements, which is 16 more
than the batches, and the timeouts of those 16 coincided with the seals. So the node had answered the first attempt while its client was closing the connection. The recorded seed itself was not replayed.

**Wrong guesses.** The retry might overtake the node's notice of the disconnect. That would give a second copy without a second acknowledgement, and on loopback there was none. Over a real link [it does](bug-keyless-retry-overtakes-reset.md). A paused node might handle the writer's reply before
the disconnect. In 58 such pauses, each batch was stored once.

**No fix is possible.** Take two clients. One reads the response, closes its connection and sends a second event with the same bytes. The other closes just before it would have read the response, and retries.
The node receives the same requests at the same times. It must store the second request for the first client, so it stores it for both. A reset does not separate them, because a client may also reset a connection whose response it has read.

The same argument covers a keyless retry after a response that the client's kernel has acknowledged, and a constant key with an equal body. Each rule picks one of the two clients to be wrong about. Without a key the node keeps the data, unless the body's ten distinct times make a second event implausible.
With a key, the client has said that equal bodies are retries. Only a key that differs for each batch removes the doubt.

**Still open.** An independent tester (a model) showed that the argument does not cover a response that was lost on the way: the node's socket then has the client's FIN and unacknowledged bytes. The node could pass the key on
in that case, which was not attempted.

**Change.** The manual now says that a node recognises a keyless retry only if the client left before the response was sent.

**Tests.** `test_retry_without_a_key_is_stored_once` remains an expected failure.
