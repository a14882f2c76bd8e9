# TLS keys were never updated

**Found by** an independent reviewer (a model) of `src/net`, by reading.

**How it showed.** It did not: nothing fails when a key passes the 2^24.5 records that RFC 8446 allows for AES-GCM. A connection between
two nodes can carry that in hours.

**Cause.** OpenSSL leaves key updates to the application.

**Fix.** After 2^22 records in both directions together, a session updates its key and asks the other side to do the same. Earlier
releases answer that inside OpenSSL. TLS 1.2, which only clients use, has no key update.

**Test.** `TlsSessionTest.UpdatesTheKeysOfBothDirectionsBeforeTheirLimit`.

**TLS 1.2.** Only a new connection has a new key. After 2^22 records, the server's next response has `Connection: close`, which fails no request and costs one handshake.
Tests: `HttpTest.ConnectionClosesAfterAResponseOnceItsFixedTlsKeyReachesTheLimit` and the one after it.

**Still open.** A TLS 1.2 connection keeps its key within one response or WebSocket, and if its client pipelines requests. Closing there would cut a tail or drop a request that is on its way.
The same holds for a node's connections to an external etcd that offers only TLS 1.2. `WritesNoRecordBeyondTheLimitOfAKey` is expected to fail with TLS 1.2.
