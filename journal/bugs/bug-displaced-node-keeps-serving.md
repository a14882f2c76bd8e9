# A node kept serving under another node's id

**Found by** an independent tester (a model) of replication.

**How it showed.** A node joined a rolled-back store, and got the id of a node that the old map lacked. After `restore-log` it opened
that node's replicas and confirmed inserts for it, and acknowledged lines were lost with the next disk. A node on a disk from before it
had joined again waited for ever for its own new id.

**Cause.** Such a node was treated as removed, and a removed node runs until its replicas are gone. The map kept placing
replicas on its id.

**Fix.** It exits as soon as its id has another name, or its name and address a later id, without draining. It saves the map
first, so that the next start takes the right id.

**Cost.** One restart of that node.

**Test.** `tests/cluster/test_node_identity.py`.
