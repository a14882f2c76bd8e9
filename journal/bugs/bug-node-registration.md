# Two processes evicted each other, and a moved node kept its machine

**Found by** a model that read the code; both were then reproduced on real processes.

**How it showed.** Under a supervisor, two processes with one name took it from each other at every restart. A node that
moved to another host kept its old machine and site in the map, so two replicas could share a machine unnoticed.

**Cause.** Every start registered the address, and only the address.

**Fix.** An evicted process records its successor's address, and does not start while that accepts connections. A start also
registers the machine and site, and is refused if that machine has another replica of one of the node's shards.

**Cost.** Two nodes that swap machines must keep their `--machine` values.

**Test.** `tests/cluster/test_node_identity.py`.

**Second fix.** An independent tester (a model) showed that the evicted node stayed out after its evictor had been given a name of its own.
The check now reads the map, and ignores an address that another node has. The same test covers it.

**Third fix.** A partition between the two processes still let them evict each other. Both must reach the store for that, so the evicted one now also
writes a key there, which a running process of that node deletes at its next poll. It starts only if five reads, a second apart, still find the key.
Counting only a refused connection as proof of death was rejected, because a firewall can refuse too. Each poll reads one more key, and an evicted process
starts 5 s later, and only with the store (`test_superseded_process_stays_out_although_it_cannot_reach_its_successor`).
