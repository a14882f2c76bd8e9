# Tiered storage

## The problem

At 2M lines a second, 30 days take 460 TB of local disk, and rebuilding one replica takes 3.7 hours. A platform team's evaluation named
these as the first reasons not to switch. The design that this work follows had been checked only by reading.

## The stub's size

The design inferred 1 MB for a part of 0.8 GB, and the target was 0.5%. `part_benchmark --groups 10 --fan-in 48 16 --skip-reads` on 250 million
`standard` lines of 30,000 services gives one part of 464 MB:

| | Bytes | Share of the part |
|---|--:|--:|
| Stub without batch keys | 492,122 | 0.11% |
| Stub with batch keys | 6,149,769 | 1.33% |
| Object, without keys in its stub | | 106.9% |

So the keys decide. They stay only within twice the deduplication window, which a busy shard has left after two hours. Other line shapes were not measured.
Rollups came later, and only their directory is in the stub: it then has 499,525 of 479,539,441 bytes, or 0.10%.

## Where the design was changed, and why

| Design | Counterexample or cost | Built instead |
|---|---|---|
| A superseded upload's object is obsolete. | Two replicas commit upload X and drop their full copies. The operator gives them up; the third knows only `BeginUpload`, and may lack the source. It supersedes X and deletes the only copy. | A give-up, a lost range and `ReplaceLostPart` forget the pending upload. Its object stays. |
| Collection waits 15 minutes for running queries. | An export or a backup can take longer, and every deletion would wait 15 minutes. | Each replica answers whether a file of the stub exists. Every reader pins that file already, and so does an abandoned branch. |
| `ShardState` holds the location. | A shard that restarts empty, or a branch from before another `set-tiering`, would read or delete in the wrong place. | Each object's whole address is in its part. It costs about 100 bytes a part. |
| Section checksums verify what a GET returns. | They fail later, as `kCorrupt`. The cache would keep the bytes, the stub would be blamed, and `BranchRecovery` would give a branch up after one damaged response. | The stub has a checksum for each extent. Only the same wrong bytes twice count as a lost object. |
| A 404 means that the object is missing, and a DELETE that succeeds that it is gone. | An unmounted directory or a wrong endpoint gives both. Deletions would complete falsely, and uploads would fill the local disk. | A marker object, which is written only after every node has read one random token. |
| Backups copy objects, and a restore rewrites the location. | Two more copy paths, and a restored log that could delete the first cluster's objects if one field were missed. | An image has the parts as they were before their upload. The manifest is unchanged, and earlier backups' files are reused. The price is that a restore needs the disks for everything. |
| The rewrite is an ordinary large merge. | Its failures set the merger's backoff, so an outage with a pending deletion would starve the small merges. | A third lane. |
| A ScanJob's GETs are limited to 20,000. | 64 threads at 100 ms reach that at the time limit anyway. | No limit. |
| Overlapping backup and tier locations are refused. | Their names cannot collide. | No check. |

A thread may wait for the storage only inside a `RemoteReadScope`; elsewhere the read throws. So a caller that was overlooked fails visibly instead of blocking
a thread that inserts need.

The extent table and the id bounds are searched in the stub file. Decoding them would take about 0.5 MB for each open part, and an id lookup opens 3,300.

Readahead looks at which neighbours are cached, as the kernel's context readahead does. The design used `prefetch_bytes`, but those hints belong to one
reader, and up to 64 slices share a scan.

## What the simulator found

- A staged stub of a superseded upload stayed for 64 entries, or 10 minutes on an idle shard, and held its object's deletion up. It now goes once the
  entry that abandons it is quorum-durable.
- The design says that only `--allow-data-loss` can keep a log from before a collection. In the round with two give-ups, all three disks of a shard return to
  snapshots, and a plain `--give-up` keeps a log that names an expired and deleted object (1 of 12,000 seeds). No replica can know that. It is reported as a lost object,
  and the manual says so. Two old disks and a temporary replica do the same.
- A history also collects objects after a given-up node has returned with an incomparable one. If the operator then keeps the returned history, it names a deleted object (1 of
  about 10,000 seeds). The given-up node was no voter, so the rule holds, but this case can be avoided. **It is not fixed.** The simulator gives such objects up.
- A kept log that only a temporary replica had named a stub that no disk had, and its lines were given up although the object was intact. A stub is now read from its
  object's end when no peer has it.
- A source that was quarantined after a read error was deleted before its `CommitUpload` was quorum-durable.

A commit of a damaged object, in one seed, was the simulated bucket's error: the verifying read flipped back the bit that the write had flipped.

## What the cluster tests found

- A substring search for an id asked the object's id index even if the stub had every granule of its time range. One row with a wrong clock thus made a last-hour query fail
  during an outage. Rollups are skipped for the same reason.
- A wait for the storage counted as a scan step's time, so each step ended after one granule and opened the part again. Without a cache, one query took 1,900 GETs.
- SeaweedFS creates a bucket on the first write, and so did a mistyped directory. The probe now lists first, and the directory must exist.

An independent tester found that a repeated `set-tiering` wrote the marker into an empty mount point. The nodes then called every object lost, and uploaded new parts to
the wrong volume. Only the first `set-tiering` now writes the marker.

## Results

| Target | Measured | How |
|---|---|---|
| Newest lines of a week-old range in 0.5 s | 0.21 to 0.31 s; 0.43 s with 400 parts | `measure_tiering.py`: one shard, 3,300 parts of 1,500 lines, 100 ms for each GET |
| Seven-day histogram in 3 s | 1.03 s | The same |
| Id over 30 days in 15 s | 6.5 s | The same. A node's 64 threads serve all of its shards, so **a node that reads more than two such shards misses the target**. |
| No failure and no GET for inserts and last-hour queries | Met | `test_tiering.py` with a frozen proxy |
| Their p99 within 10% | **Not shown.** Inserts 1.00 times; the 12 query kinds 0.85 to 1.57 times, median 0.96 | `measure_tiering.py --parts 400`, four runs each way, on a host with a load average of 100. Equal runs differed up to fourfold. |

The parts were small, so the times hold for production sizes only by extrapolation. A checked load of 100,000 lines a second for 100 s, with tiering after 25 s, gave 999 right answers
and no wrong one. It ended with a node killed in a multipart upload.

## What remains

Before the issue's tier is done:

1. Make 100,000 seeds pass; [five fail](#100000-seeds-at-894b5280).
2. Give an independent tester more time. One had 15 minutes.
3. Measure the p99 on a quiet machine, the cold queries with parts of production size and several shards on a node, and the stub with other line shapes.
4. Fix the simulator's open failure, of about 1 in 10,000 seeds.
   After a choice between incomparable histories, the kept one can name an object that the other has collected. Pausing collection while a node reports an incomparable
   lineage would cover the case above, but not a collection before that node's return. Once such an object is given up, the round can end with "piece N is visible 0 times".
   Whether the rejected history's newer object still has those lines was not checked. Keeping the older objects until every given-up machine is removed would cover all cases.
   `KeptHistoryHasTheObjectThatTheRejectedOneRewrote` is its expected failure.
5. Run both fuzz targets in the sanitizer tree. They ran without sanitizers: 5.9 million stubs and 1.0 million credentials, without a failure.
6. Test Amazon S3 and a real token service. Only SeaweedFS and local mocks were used.

Known limits, roughly by their cost to a user:

- A restore puts every part on the disks, so it needs the 460 TB that tiering saves. It should upload each part as it arrives.
- The id lookup above. More threads for remote reads, or an asynchronous client, would lift it.
- A deletion's scan and a backup read one object at a time for each shard, about 20 MB/s at 100 ms for each GET.
- No command lists the objects that no log names. Only a deletion that they block names them. The objects of a shard that a give-up has removed are not listed at all.
- Only a shard's first replica collects, and a rewrite does not pass to a peer, so bad credentials on that node stop both. Uploads do pass on.
- The status does not show failing reads. The metrics do.
- A label filter reads the granules that have aliases or escaped ids from the object, because the stub lacks that state.
- A backup retries a lost object for two minutes before it fails, as it would an unreachable node.
- The cache is in memory only.
- The location cannot be changed, and nothing brings parts back to the disks.

The issue's "Tenants" section was not started.

## 100,000 seeds at `894b5280`

99,995 passed.

| Seeds | Failure | Cause |
|---|---|---|
| 9493, 55716 | After a choice between two histories, lines are missing or a shard cannot be read | The kept history names an object that the other has collected. |
| 15867, 67705 | The same round, with a shard that cannot be read | Probably the same; not confirmed. |
| 49973 | A replica has no copy of a block that it has shown | Its copy had a read error and was then tiered, while its disk had no room for the stub. Both peers were complete. Whether the checker or the deletion is wrong was not decided. |
