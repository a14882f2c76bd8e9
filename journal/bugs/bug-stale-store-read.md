# A lone replica trusted a stale read of etcd

**Found by** a model's reading of etcd's issues: 3.4.23 can answer a linearizable read from an old state after a pause.

**How it showed.** With such reads in the simulator, a replica that reached no peer answered without an acknowledged block.
It was not reproduced on a real etcd.

**Cause.** The lone replica's freshness check, and the start rule's store evidence, took a plain read of the head as proof.

**Fix.** Both read through a transaction with a deletion whose comparison fails. etcd orders that in its log like any write.
The other reads are safe when stale: they can only show too little, which stops inserts until the next read.

**Cost.** One write of etcd for each freshness check of a replica that reaches no peer. Such reads fail while etcd's
database exceeds its quota.

**Test.** `DamagedStore.LoneReplicaDoesNotTrustAStaleRead`.
