# Two processes evicted each other, and a moved node kept its machine

**Found by** a model that read the code; both were then reproduced on real processes.

**How it showed.** Under a supervisor, two processes with one name took it from each other at every restart. A node that
moved to another host kept its old machine and site in the map, so two replicas could share a machine unnoticed.

**Cause.** Every start registered the address, and only the address.

**Fix.** An evicted process records its successor's address, and does not start while that accepts connections. A start also
registers the machine and site, and is refused if that machine has another replica of one of the node's shards.

**Cost.** Two nodes that swap machines must keep their `--machine` values. A partition between the two processes still lets
them evict each other.

**Test.** `tests/cluster/test_node_identity.py`.

**Second fix.** An independent tester (a model) showed that the evicted node stayed out after its evictor had been given a name of its own.
The check now reads the map, and ignores an address that another node has. The same test covers it.
