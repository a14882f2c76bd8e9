# Who decides that a machine is gone

## Problem

Replicas must move off a dead machine without an operator, in a cluster that has no master, at 600 nodes, without
moving anything when the fault is a partition or the loss of a site.

## Options

None but the last was built; the figures are message counts at 600 nodes.

| Option | Messages per interval | Why not |
|---|---|---|
| Every node probes every node | 360,000 | Quadratic. |
| A lease or heartbeat key per node in etcd | 600 writes, about 2 s of etcd's CPU | A frozen etcd leader revokes live leases when it wakes, and the store's CPU is our largest fixed cost. |
| A shard's replicas watch each other | none | Three nodes cannot tell one dead machine from a dead site, nor throttle across shards. |
| **One observer probes all; the others probe their predecessor** | 1,200 | Chosen. |

The observer is the first node that is reachable and has a store quorum. No election is needed, because two observers
are harmless: each computes its moves inside the compare-and-swap of the map, where the throttle is counted too. The
interval is a tenth of `--repair-after`, at most 30 s, so an ordinary node sends one probe and answers two in that time.

Absence times live in the observer's memory. Storing them would survive its restart, but would need a wall clock, and
forgetting them only ever delays a repair.

Before a move, nodes on two other machines must fail to reach the node too. Without them, one broken link at the
observer would rebuild a healthy machine. The mass-outage rule counts only nodes that hold replicas; otherwise machines
that were repaired and never removed would add up until they turned repair off.

## Placement

This is now the first step of [copysets](copysets.md). [Temporary replicas](temporary-replicas.md) have shortened the interval to 2 s.

Replicas go greedily to the node with the fewest, and among equals to the one that shares the fewest shards with the
peers already chosen. The greedy choice can end with only loaded nodes eligible, so the rebalancer runs over the result,
and writers are evened out along augmenting paths. Property tests hold both counts within one of each other on equal
machines. 600 shards on 600 nodes take about 35 ms, and each machine then shares shards with all 20 machines of the
other two sites.

Consistent hashing would need no stored placement, but with one to three replicas per node its imbalance is as large as
the load itself.
