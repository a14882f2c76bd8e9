# A forked map makes a node at a new address exit

**Found by** an independent tester (a model), by reading. It stays open.

**How it shows.** On real processes: a node moved to a new peer address while a second was down. The store was rolled back, and the second node, which reached no other, ran `merges pause` and `merges resume`.
That fork outranked the live map. The moved node adopted it, and exited with "another process has registered" at its former address. A restart registered the new address again, and the cluster was healthy with every line.
The systemd unit restarts it unaided.

**Cause.** Forks with the same nodes are [ordered by their counters](bug-forked-cluster-map.md), and any other address under a node's name means that it is superseded.

**Why it is not fixed.** These were reasoned through, not built.

| Design | Why it fails |
|---|---|
| Ignore the address that this process replaced | A process that really starts there writes the same record. Both would then count as one replica. |
| Count the registrations in the node's record | It identifies the fork, but in the fork the former process is the valid one, and may still run. The new one must stop confirming, and [wait for its peers again](bug-superseded-process.md), which only a start does. `1eb9553` also drops the field. |
| Restart within the process | A process that is really superseded would take the name back whenever its successor restarts, even without a supervisor. |

The exit is what prevents a stale read, so it stays.

**Test.** `Membership.NodeKeepsRunningOnAForkOfTheMapThatHasItsFormerAddress` is expected to fail.
