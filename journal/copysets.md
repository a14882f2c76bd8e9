# Copysets

## Problem

Two machines that fail at the same moment stop every shard that they share, and one stopped shard stops every agent.
[Temporary replicas](temporary-replicas.md) need about 12 s between the failures. The placement of 0.3.0 spread each machine's shards over as
many peers as it could, so 156 of 276 pairs shared a shard on 24 machines, and 1,720 of 4,950 on 100. The targets were a third and a fifth of that.

## Options

| Option | Result |
|---|---|
| Prefer existing pairs in the greedy placement | Not built. Evenness has priority there, and leaves the last shards of each round no choice. It also cannot convert a cluster, because a single move never both keeps the counts even and removes a pair. |
| Permutations of the machines, as in the copyset paper | Not built. It assumes equal machines, a count that divides by three, and equal sites. |
| Local search over swaps | Not built. It needs many steps, and gives no stable target for a rebalance that takes days. |
| **Keep the old placement's count for each node, and regroup** | Chosen. Each machine's count is cut into two or three shares, and three shares of one size form a copyset. Weights, sites and evenness then need no new code. |

Three shares can always be chosen, because the remaining replicas form shards exactly if no machine has more than the remaining shards, and no site more than its
limit times that.

A rebalance stores its target in the map (`planned_replicas`). Planning it again in each round would need the greedy choice to be stable under its own moves.

## Pairs with a common shard

From the pure placement functions. "Moved" is the share of all replicas that the conversion moves.

| Machines; shards; sites | Before | New cluster | Converted | Moved | One machine added, and rebalanced |
|---|--:|--:|--:|--:|--:|
| 12; 60; 3 | 48 | 24 | 23 | 30% | 32 |
| 24; 60; 3 | 156 | 48 (0.31) | 48 | 41% | 56 |
| 24; 60; none | 168 | 48 (0.29) | 48 | 45% | 57 |
| 25; 60; 3 | 162 | 66 (0.41) | 65 | 40% | 75 |
| 100; 600; none | 1,728 | 300 (0.17) | 300 | 52% | 319 |
| 100; 600; 3 | 1,720 | 342 (0.199) | 342 | 52% | 367 |
| 300; 3,000; 3 | 8,622 | 900 (0.10) | 900 | 57% | 958 |

Unequal sites give unequal shares, and each remainder costs a further copyset: 25 machines miss the third. The site with nine of them needs 18 copysets, so even a perfect packing has 54 pairs, which is exactly a third; none was attempted.
One added machine moves only its own share, because a rebalance regroups only above 1.25 times the pairs that it could reach. Without that tolerance, each
added machine would move up to half of the data.

## Cost

`tools/compare/measure_machine_loss.py`, 24 nodes, 60 shards, 100,000 lines/s and 100 queries/s, alternately, on a host at load averages of 80 to 110.
A survivor's load is its CPU time after the kill over that before it. Every node's load grows with the data, so the table divides the busiest survivor's ratio by the mean.
The rebuild from an empty disk is limited to 200 KB/s for each sender.

| Placement | Peers of the killed machine | Busiest survivor's load | Rebuilt | Rebuild |
|---|--:|---|---|---|
| Scattered | 9 | 1.37, 1.17, 1.29 | 22, 18, 29 MB | 31, 22, 44 s: 0.71, 0.82, 0.66 MB/s |
| Copysets | 4 | 1.32, 1.32, 1.23 | 25, 24, 27 MB | 38, 47, 55 s: 0.64, 0.52, 0.49 MB/s |

The survivors' load does not differ beyond the noise. Only a machine's 2.5 writers move, each to its standby, and those are spread over the four peers. The temporary replicas go to
any machine.

A rebuild is a quarter slower here, less than the ratio of the peers, because the largest replica has only two senders in either placement. With equal replicas the senders'
budgets would set the rate, and it would fall to 4/9 here, and to about 6/34 on 100 machines. That is calculated, and a higher `--send-bandwidth` or the receiver's link hides it.
The longer rebuild also raises the chance that both other replicas fail independently meanwhile. So the count of copysets is the highest that meets the targets: three would give 24 machines
72 pairs (0.46), and four would give 100 machines 400 (0.23).

## Wrong guesses

- The first version left some machines with the same triple twice, and so with two peers. The last machines of the second round were the last triple of the first.
  Machines whose peers are still waiting now go first.
- Copysets on six machines cut 15 pairs to 10, and made a repair uneven, because it had too few eligible targets. They now begin at 12 machines.
- `add-shards` writes 19 shards in a transaction, which is less than one for each machine. It now plans all of them first. Doubling the shards on the same 24 machines adds no pair;
  on 100 machines in three sites it makes 342 into 501.

## Not done

A repair or a drain chooses the least loaded targets, and adds up to two pairs for each replica. Only `rebalance` removes them, and only beyond its tolerance.
