# Fourth independent check: the tier, tenants, patterns and alerts

An independent tester (a model), who had written none of the code, read each new feature and then ran it on real processes beside the others.
The host was shared, at a load average of 40 to 280, so nothing here is a measurement of speed. Scripts that are not named were one-off.

## The tier

No fault scenario of the acceptance check had tiered parts. Its new flag `--tiering` uploads each part after 2 s.

| Tried, at `458ca2e8` | Result |
|---|---|
| 20 scenarios with `--tiering`: deletions, rollbacks, old disks, temporary replicas, growth, give-ups, backups, clocks, full disks and upgrades; about 26 million lines | No lost object, and no wrong answer. `corrupt_two_copies` failed the new audit, because it leaves merges and so uploads paused. The audit now resumes them. |
| 276 requests to every query and metadata endpoint, before and after tiering 1.5 million lines of six shapes | Equal |
| SeaweedFS behind a proxy that discards, delays and repeats PUTs and DELETEs, loses their replies, flips bits, and gives false 404s, with kills and deletions | No loss, and no wrong answer in 100 exports |
| A backup with `--keep` at a location that contains the tier's (by reading) | Its patterns cannot match an object. |
| Objects that are replaced by their files from a backup, and then rewritten | Right |

| Finding | State |
|---|---|
| All three stubs were gone while the bucket was down. The status hid the bucket's error, and `--allow-data-loss` gave up intact objects. | Fixed |
| An object that the operator had just repaired still counted as lost, and `--allow-data-loss` gave it up. | Fixed |
| A PUT that arrived under 20 s after its successful retry recreated a deleted object, which blocked every later deletion. | Fixed |
| No client ever got the documented code `object_lost`. | Fixed, with an assertion in `test_tiering.py` |
| After a part is given up, a retry of its batch stores its deleted lines again, although the stub has the keys. | [Fixed later](bugs/bug-retry-after-lost-part.md). It takes the loss of the object and `--allow-data-loss` within the deduplication window. |

## Recovery and the upgrade

- 32 seeded runs gave up the holder of the only copies, beside tiering, merges, deletions, growth and a lost or intact store. The holder returned, in some runs
  with a restart, and three `recover-quarantine` ran at once. Every line was there exactly once, and no deleted line returned by itself.
- The epoch of a recreated shard was only read. Its window, before any replica has read the first log, was not reached on real processes.
- Releases 0.3.0 and 0.4.0 ran together with `--reproduce-merges`, with a downgrade of one node, under a checked load of 1.95 million lines. Both releases compare a reproduced
  merge's checksum before they name its file, and fetch it otherwise. No part was reported as corrupt, and 1,898 answers were right.
- 32 more such runs had a tenant with a retention of 1 s. The last 16 ran with `FenceRecovery`, sometimes froze a node among the recoveries, and ended
  with a backup and a restore to objects. No line was lost or stored twice. In three, the returning holder did not repeat its deletion, because its branch had also expired rows, and the status
  named the deletion, as the guarantees say. Without a tenant's expiry that had happened in none.
- `restore-node` was killed four times on two nodes at once, while the third was frozen until after a deletion. Parts of releases 0.1.0 to 0.3.0 were tiered, expired for a tenant and restored to objects. All answers were right.

## Tenants

| Tried | Result |
|---|---|
| Reading the expiry, before it landed | **A wrong answer.** Its `MaskRows` moved neither of the two values by which a later round of a query notices removed lines, so [an old bug](bugs/bug-expiry-during-read.md) was back. 38 of 6,520 pages had a gap, and none of 5,624 after the fix. `test_reads_during_tenant_expiry.py` failed twice in two runs without the fix. |
| Six runs of 110 s with five tenants, whose retentions changed every few seconds, beside deletions, retries, tiering, growth, drains, erased disks and rollbacks of the store, and then a restore | No line went before a retention that may have applied, and none came back. The usage was exact. Three of the runs also checked tails, paging, patterns and two counts in one query. |
| 200 tenants with similar and long names in shared granules, 60 of them with their own retention | Exactly the right tenants expired, and the preview's count was exact. |
| A quota of 300 kB/s at four gateways, in four protocols, with eight kills and freezes | 3,035 refused requests stored nothing, and the usage was exact to the byte. Five seconds took at most 1.31 times the rate, at a takeover. |
| `expire_tenant_through_*` of the acceptance check | They pass. With `--tiering` they found the convoy below. |
| One node's clock 40 days ahead or behind, with and without a restart, beside tiering and alerts | No line expired, and no alert changed, in 12 cases. |
| The new commands at old and new nodes of a mixed cluster | Each was refused, and changed nothing. Six `upgrade_*` scenarios pass at `354401f5`. |

A mistyped tenant in a lengthening succeeded silently, while the real tenant kept expiring. The command now warns.

**Not tried on real processes:** a full disk beside a tenant's expiry, and a quota in a split network.

## The convoy of remote reads

After all faults had ended, 70% of the reads of two tiered scenarios timed out for three minutes. A thread took its compute permit again after each request to the storage, possibly under a lock
that the holders needed, and gave up only after 5 s. Thirty clients got 11,975 and 11,431 answers in 25 s at `458ca2e8`, and 4,201, 314 and 255 with the permits. The first report called it a deadlock, which was wrong.

Shortening that wait to 40 ms was not enough. Both scenarios failed again, with 530 threads and 2.3 GB in each node, and 62% of a node's time in the kernel. With 16 threads for each core, the nodes
had 90 threads and 0.7 GB, and both scenarios passed.

**Open:** in that passing run, 60% of the reads still timed out for two minutes in the scenario with growth. It sends 25 queries a second over about 2,000 tiny uncached parts, on four saturated cores that other
work shared, so it was not separated from plain overload. Those queries got no 503 within their 8 s. A node with 32 cores keeps 512 threads, and was not tested under overload. The convoy has no regression test
other than these scenarios with `--tiering`. The timeouts are in the [known issues](../docs/known-issues.md#under-overload).

## Patterns

Seven seeds of hostile lines had quotes, control characters, `<_>` and lines of 400 tokens. Each of 12,700 filters returned exactly its count, and no line matched two. The counts equalled those of the queries,
and the patterns were the same before and after a merge, and with masks, tiered parts and a dead node. The command printed no control character but tabs.

`tests/cluster/measure_incidents.py` plants ten incidents in a shop's logs. They were designed before the ranking's code was read, and their causes are model-labelled. The author
then heard the symptoms of the misses, so **only the first run is blind**, and the later ones show only that those symptoms are gone.

| Run | Cause in the top three | Steady traffic | Misses and noise |
|---|---|---|---|
| Blind, three seeds | 23 of 30 | No pattern in 9 of 9; three rollouts listed their new pods. | A new error of low volume came fourth, behind its symptoms (3). A zone that vanished within the range was not reported (3). Five lines of a new error were not listed (1). |
| Second, the same seeds | 29 of 30 | Nothing in 9 of 9 | A background error of two lines a period was among the first three in five runs. Once it narrowed the comparison of fields to its service, and so hid the cause. |
| Third, five seeds | 50 of 50; first in 47 | Nothing in 15 of 15 | |

## Alerts

A real Alertmanager and Prometheus received the alerts and samples of rules with known episodes, while one machine after another was killed, frozen, stopped or erased.

| Cluster | Rules and interval | Faults | Alerts | Lost, repeated or falsely resolved; gaps in samples | Longest delay |
|---|---|--:|--:|---|--:|
| Three nodes | 60 at 2 s | 17 | 375 | None | 3.6 s |
| Five nodes with TLS | 60 at 2 s | 16 | 372 | None | 1.5 s |
| Three nodes | 150 at 1 s | 19 | 1,867 | None | 1.2 s |

The last row first failed, with delays of 11.6 s, repeated notifications and a missed one. The test's webhook had a listen backlog of 5, so Alertmanager's connections waited for retransmissions. The first two rows
were run with that backlog. A pending alert with `for: 5h` kept its start through 164 restarts and freezes in a row. Of 43 variants of rule files, three were refused with their line: two with names that Loki refuses too, according to
the author, and one with Mimir's `evaluation_delay`. A label with `$externalURL` differed between nodes, which was found by reading and is fixed. Ten alerts fired once each through a rolling upgrade from 0.3.0.

## Access control

The `metrics` right read nothing else, and requests with a cookie from another origin were refused. The audit log omitted the parameters of a form body, so a dry run looked like a deletion; it logged the text to be erased
under a misspelled parameter; and a 403 lacked its tenant. All three are fixed.

## Speed changes

The binary of `458ca2e8` was the reference, with the same requests sent to both.

| Change | Compared | Differences |
|---|---|--:|
| The reply cache, the id filter, the shared columns of unmerged parts, and smaller granules | 10,900 random queries of nine line shapes and three tenants, with repetitions, deletions and tiering | 0 |
| Rows that move between a rollup's buckets | 2,800 unaligned range queries of busy services | 0 |
| The JSON scanner | 780 odd and malformed bodies in five formats, with 209,000 lines | 0 |

The search of many shards without link credit, the prefetching of small pieces and the profile-guided build landed last, and were not compared.
