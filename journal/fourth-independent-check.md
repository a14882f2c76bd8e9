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
| After a part is given up, a retry of its batch stores its deleted lines again, although the stub has the keys. | Open. It takes the loss of the object and `--allow-data-loss` within the deduplication window. |

## Recovery and the upgrade

- 32 seeded runs gave up the holder of the only copies, beside tiering, merges, deletions, growth and a lost or intact store. The holder returned, in some runs
  with a restart, and three `recover-quarantine` ran at once. Every line was there exactly once, and no deleted line returned by itself.
- The epoch of a recreated shard was only read. Its window, before any replica has read the first log, was not reached on real processes.
- Releases 0.3.0 and 0.4.0 ran together with `--reproduce-merges`, with a downgrade of one node, under a checked load of 1.95 million lines. Both releases compare a reproduced
  merge's checksum before they name its file, and fetch it otherwise. No part was reported as corrupt, and 1,898 answers were right.
