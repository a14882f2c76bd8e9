# An isolated node of a small cluster stayed ready

- **Found by** a model that compared the documents with each other.
- **Symptom.** With fewer than 24 nodes, a node that reached neither the store nor any other machine answered `/ready` with 200, so a load balancer kept
  sending it inserts and queries that it could only refuse.
- **Cause.** The check was off in small clusters, where such a node may be the last one running.
- **Fix.** It applies at every size. The last node running cannot take inserts or answer a current query either.
- **Cost.** Behind a load balancer that drops unready nodes, `allow_stale` queries must address that last node directly.
- **Test.** `SmallClusterHealthTest.IsolationIsReported`.
