# A lossy link between a writer and its standby delayed acknowledgements

Found by a model that tried to reproduce the [acknowledgements of 6.0 s with stalled links](bug-slow-acknowledgements-under-overload.md). It is fixed by the reverse order below, which was first undone for its cost.

## Reproduction

Six simulated machines with TLS and 12 shards took 33 batches a second, on a host with a load average of 60 to 100. Packets between two of them were dropped for 1.5 to 6 s.

| Dropped | Trials | Longest acknowledgement |
|---|--:|--:|
| All, in one direction or both | 26 | 1.61 s |
| Those of over 1,000 bytes | 5 | 1.52 s |
| 60% | 5 | 2.41 s |
| 30% | 5 | 3.47 s |

So earlier attempts had failed because they blocked the link. A silent peer is avoided after 0.5 s, but one whose bytes trickle in is not silent. Whether this was the cause on separate machines is unknown.

## Cause

The standby's gateway found the writer overdue, and moved its pieces to the standby. The standby lacked the newest parts, because the writer had staged them on the third replica. It asked for their batch keys
in the order of the replica set, so first over the lossy link. While both wrote, the writer did the same.

## Attempts

The best one made `Deduplicator::collect_keys` ask the logged peers in reverse order. A block that a replica lacks has its second copy on the peer that did not write it, and the last replica writes least often.

In the simulator, the longest acknowledgement in seconds, by the delay of each message between the two. At 5.0 the insert fails.

| Variant | 0.3 s | 0.5 s | 0.6 s | 1 s | 1.5 s | 2.5 s |
|---|--:|--:|--:|--:|--:|--:|
| Before | 1.9 | 5.0 | 3.7 | 5.0 | 5.0 | 5.0 |
| A timeout of 0.3 s for the keys | 2.4 | 4.0 | 3.9 | 5.0 | 5.0 | 5.0 |
| Demoted machines last, or the first replica last | 1.4 | 3.3 | 3.9 | 5.0 | 5.0 | 5.0 |
| Reverse order | 1.4 | 2.0 | 1.6 | 1.9 | 2.4 | 3.4 |

With real processes, 24 trials dropped 30% for 6 s. Before, four exceeded 2.5 s, with up to 8.16 s, and 27 commits waited 0.4 to 3 s for keys. In reverse order, one took 2.64 s, and none waited for keys.

But it lowered the goodput in the overload of the load simulator's `new-agents` at full size, whose test requires 1.0. The cause was not traced.

| Seeds 1 to 3 | Goodput | Append conflicts |
|---|---|---|
| Before | 1.23, 1.00, 0.99 | 75, 61, 86 |
| Reverse order | 0.94, 0.96, 1.00 | 123, 90, 119 |

With the second commit window that scenario has slack: in reverse order, seeds 1 to 4 reach 1.28, 1.22, 1.03 and 1.08, and seed 1 reached 1.24 without it. So the change is back. It was not run on real processes again, and a delay of 2.5 s
for each message still exceeds the limit.

## Test

`LossyStandbyLink.WithALongerDelayKeepsTheAcknowledgementLimit`.
