# The writer and its standby

## The key index

Only the writer had an index, so a failover first loaded every key: 3.96 s with 11 million. Hedged replicas loaded it too, and
2.4 million keys in each of 30 shards took 1.6 to 2.2 GB on a node.

The second replica now reads each part's keys after it confirms the part. To pay for the second copy, the hash table became 1,024
sorted arrays of 14-byte entries. Keys are uniform, so interpolation finds one in a few cache lines. A restarted replica refuses new
pieces while it loads, and they stay with the current writer.

`faults.py run key-index`, with 11.0 million keys and a part interval of 50 ms: 155.5 MB on the writer and on the standby, and none on
the third replica. Three kills gave longest acknowledgements of 124, 102 and 177 ms.

## Competing writers

When gateways disagree, two replicas hold the same pieces. Each commit of one makes the other build, stage and append again. On
180 CPU-starved nodes a part was built up to 11 times, and an insert in the upgrade scenario took 7.9 s.

| Option | Verdict |
|---|---|
| Fail the pieces after two discards, as release 0.1 did | The retries came back to the same two replicas. |
| The first to stage has priority, or the replicas pass a token | Not built. The fast writer would wait for the slow one, which is what the handover is meant to end. |
| The standby waits for the writer's next commit before it seals resent pieces | Not built. It adds an interval to every failover. |
| Yield at the first discard | Not built. A slow writer's last commit would drive the gateways back from the fast one. |
| **Yield at a discard after being overtaken twice, and redirect the gateways** | Chosen. The faster replica remains. |

Its gain was not measured alone. It bounds the rounds of one commit, but a yielded piece still pays for a second commit, so the
larger gain is in [fewer mistaken handovers](machine-health.md#replicas). With every machine starved, the upgrade scenario still
collapses, starting before the first node is upgraded.

## A retry of an old batch during a rebuild

`long-absence` showed inserts of 2.7 to 5.9 s in all three trials, with no slow commit. A duplicate is acknowledged only when two
replicas hold its block, and the clone had not reached that one yet. Since pieces share a message, all pieces of that shard waited
with it, and their writer became overdue. Outcomes are now reported piece by piece, and the block is fetched out of turn. Together
with [free retries after an outage](byte-credits.md#retries-after-an-outage), the maxima fell to 0.96 to 1.02 s.
