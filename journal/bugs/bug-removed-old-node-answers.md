# A removed node of 0.1.0 omitted acknowledged lines

**Found by** an independent tester (a model) of the operator's tools.

**How it showed.** The last node of 0.1.0 was drained and removed while it ran. It did not exit, and after `add-shards` it answered 200 with 40 of 80 lines.

**Cause.** The removal permits the raise of the format version, which usually precedes the node's next poll. It cannot read the map from then on. Its peers checked
its version only in the handshake, so its open connections kept working.

**Fix.** A node checks the caller's version for each request, and closes the connection.

**Failed attempt.** An error frame made the old node answer 400, for which shippers drop a batch. A closed connection makes it answer 503.

**Still open.** That node does not exit, and its `/ready` stays 200. Sending it the map before the raise would help only if it is reachable at that moment, and was not built.
This has no test, because it needs the binary of 0.1.0.

**Test.** `TcpNetworkTest.ServesNoOpenConnectionOfAnOldNodeAfterTheRaise`.
