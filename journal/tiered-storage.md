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
| Backups copy objects, and a restore rewrites the location. | Two more copy paths, and a restored log that could delete the first cluster's objects if one field were missed. | An image has the parts as they were before their upload. The manifest is unchanged, and earlier backups' files are reused. A restore [tiers them again](#restore-to-objects) as they arrive. |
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
  and the manual says so. Two old disks and a temporary replica did the same, until every node had to answer.
- A history also collects objects after a given-up node has returned with an incomparable one. If the operator then keeps the returned history, it names a deleted object (1 of
  about 10,000 seeds). The given-up node was no voter, so the rule holds, but this case can be avoided. [A later design](#objects-that-another-history-names) removes it.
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

## Objects that another history names

The first release of the collector asked a shard's three replicas. 100,000 seeds at `894b5280` had five failures:

| Seed | Cause, from its trace |
|---|---|
| 9493 | The second history deleted a rewritten object after the given-up node had returned with the first history, which the operator then kept. |
| 55716, 67705 | Before any give-up, three rolled-back replicas deleted expired objects. A node that was down, and no replica in their map, held the first history of that shard. |
| 15867 | It passes from `471faacb` on, which changed only how the round waits after a lost object. Its trace at `894b5280` was not read. |
| 49973 | A source that had a read error was unlinked on a full disk before its stub had arrived. The checker was right. The source now stays until then. |

The earlier guess, that keeping objects after a give-up would cover all cases, was wrong: two of the three traces delete before the give-up.

| Option | Why not, or what it costs |
|---|---|
| Pause while a node reports another lineage | It misses every deletion before that node's return. |
| A forwarding record in the bucket, from the old object to its rewrite | The rewrite may be merged or still local, and an expiry has no successor. |
| A delay | No delay bounds a machine's absence, and each deletion would wait for it. |
| Resume when the given-up node answers again, or is removed | It may run with a new disk while the old one still exists. The scripted test does just that. |
| Resume with `set-retention`, which a give-up already needs | That command is about another question, and an operator runs it at once. |
| **Every storage node answers, and a give-up suspends the collection until `resume-collection`** | A dead node keeps expired objects until it is removed, and a deletion waits for the operator. Both cost storage or time only. |

After `resume-collection` the history may have deleted what a rival names. So `restore-log` rejects such a history only with `--allow-data-loss`. What remains is a restore of disk snapshots
without the bucket, which no node can notice.

A round takes one small request for each node. With 600 shards on 400 nodes and an obsolete object every 13 minutes, that is under one request a second for each node, by calculation.
Sharing the answers among a node's shards would divide it by only 1.5. A round that fails asks the failing node first, so a wait takes one request every 3 s.

Collection can now wait for days, and 64 uncollected failed uploads used to stop all uploads. They now only slow the retries after a failure to one in 10 minutes.

## A node with bad credentials

Collectors need no owner, because a deletion is idempotent: each later replica just waits 10 s longer. That also keeps the minute for a late write from restarting with the first replica.
A rewrite passes on through a flag of its own in the status. Reusing `can_merge` would have made all three replicas run every merge during an outage of the bucket.

One deletion took 124 s, because it waited a minute for the object of an upload that had failed after the deletion. Such an upload's source has no deleted row, so it is no longer awaited.
A tester found the opposite gap: a PUT that had timed out and been repeated could arrive after its object's deletion. The uploader now pins the stub for a minute after any failed request.

The same tester showed that `--allow-data-loss` gave up intact objects whose stubs were gone during an outage, and objects that had just been repaired. The replacer now reads the object first.

## Restore to objects

The store and three nodes must start with the same log, and a stub's checksum is known only once its part has been read.

| Option | Why not |
|---|---|
| `init` uploads everything | One machine would move 175 TB. |
| Backups hold the stubs too | It changes the manifest, and a backup of a cluster without tiering could not be restored to objects. |
| Each replica computes every stub | Three downloads of everything, and the bootstrap would still lack the result. |
| **Records in the bucket** | It leaves two small objects for each part. |

A stub keeps its part's id, so masked parts need no special case. The first version assumed that two nodes write the same bytes. A review objected, and each upload now creates its plan exclusively first.

## Requests in flight

A node's 64 threads served all of its shards, so an id lookup took 6.5 s for each shard that the node read. Raising the count alone would let 512 runnable threads outweigh the event loop whenever the bucket
is fast. So a thread holds one of as many permits as there are cores, except while it waits.

The first version also waited for a permit after each request, for up to 5 s. A tester showed a convoy: that thread can hold a lock on which every permit holder blocks, and each timeout overdrew the count.
Thirty clients got 255 to 4,201 answers in 25 s instead of 11,400. Now only the start of a slice waits, for at most 40 ms.
Under lasting overload that bounds nothing: with 512 threads on four shared cores, 65% of reads timed out and the kernel took 62% of the CPU time. So the count is 16 for each core, from 64 to 512.
That passed the same two acceptance scenarios on four cores. Overload was not tested on more cores, and the table below is for 512 threads.
An asynchronous client would need every scan to be resumable.

| Concurrent lookups on one node, 3,300 GETs each | Time | Node's CPU time | Resident memory |
|--:|--:|--:|--:|
| 1 | 6.4 s | 1.5 s | 93 MB |
| 3 | 6.8 s | 4.1 s | 165 MB |
| 7, three runs | 8.0 to 8.2 s | 8.9 to 9.3 s | 309 to 324 MB |
| 21 | Over the time limit of 30 s, on a host with a load average of 100 | | |

A deletion from 30 parts took 12.1 to 12.5 s. Scanning 16 at a time gave 7.0 s, because the dry run had a loop of its own, and 1.4 s once both shared one. A backup of 900 parts took over 90 s, and takes 24 s with four at a time.

The Python proxy of the tests passes too few requests for this, so the measurement uses a relay that parses nothing.

## Overload

With 25 queries a second over 2,000 uncached parts on four shared cores, 60% timed out. Each query was a flow with an equal share, and a remote slice was never parked or refused. So in a flood every
query advanced and none finished, and each ended with 400 `limit_exceeded`, which tells the client to narrow its query. Remote slices now take the path of local ones in `QueryQueue`, and the separate function is gone.

The measurement sends 25 id lookups over 500 parts, and two queries of the newest lines, each second for a minute. It has one shard on three nodes with 64 threads each, and 100 ms for each GET. That is over six times
their capacity. Each row is one run on four cores that a soak shared, at load averages of 90 to 260, so the numbers of answers vary with the host. Each row adds to the one before.

| Change | Of 1,500 lookups: answered | 503 | Time limit | Of 125 short queries: answered |
|---|--:|--:|--:|--:|
| None | 0 | 0 | 1,500 | 5 |
| Ranks, parking and the deadline; two runs | 33, 30 | 1,077, 1,092 | 390, 378 | 113, 106 |
| The gateway answers 503 at the time limit if a replica has refused. Only this run also [freed the threads' buffers](soak.md#wrong-guess-a-leak-in-the-first-minutes). | 3 | 1,386 | 111 | 76 |
| A parked request is refused even while its slice runs (`003cf84e`) | 10 | 1,488 | 2 | 94 |
| Dropped: no hedge of a scan whose replica refuses others | 13 | 1,484 | 3 | 103 |

- The unit test passed after the first step, and a quarter of the real queries still timed out. The gateway had hedged them late, and the hedge outlived the first replica's refusal.
- A round trip counts as at least 2 ms, or a lookup that computes little would rank as cheap for dozens of requests.
- A request waits only while none of its slices finishes. Otherwise its own 64 slices would park it.
- Each refusal lowers its replica's rank for 2 s, which hedges the scans that run there. These runs had 7,000 to 9,500 hedges for 1,625 queries. Suppressing that cause removed only a quarter, and failed the test that a starved replica is overtaken.
- Most refusals come after 28 s, because 256 queries may wait on each replica. A client with a shorter timeout still sees that timeout. The tester's scenario was not repeated.

## What later seeds found

Tenants' expiry put masks and rewrites into every kind of round, and 30,000 seeds then had six failures.

| Failure | Cause | Fix |
|---|---|---|
| A fresh read named a deleted object | A node on an old disk served the masked stub of a part whose rewrite it had yet to fetch. | A superseded stub is read only if this process saw its rewrite. The first fix trusted the log's list of obsolete objects, which still has an object whose deletion is unconfirmed. |
| No replica had a mask, in four seeds | Replicas took a returning holder's entries up to its routing change, and it had deleted their files since. | An exchange with a refused routing change is refused whole. A reply that ends before the change now carries it too. |
| Lines from before a growth were not visible | A plain `restore-log` on the returning holder rewrote a shard with its routing, while one with `--allow-data-loss` recorded a give-up without it. The shard then restarted empty, as documented for such logs. | `check_consent` now compares the routings even when all nodes answer. The holder had a read error on its saved map, so the store's map stood in. A refusal while the saved map is unreadable would have missed a map that is damaged, or overwritten after a minute. It was seed 42752 just before "Free the space of merged parts in a rebuild on a full disk again", and passes since the seeds shifted. |

A lost request for a mask also stopped one replica's reads for 30 s. Its timeout now follows the file's size.

Two seeds of a simulator that was built before "Take no entries before a refused routing change" were read later. Both pass now, which proves nothing, because their faults have changed.
Seed 2432 is [the second row's bug](bugs/bug-entries-before-refused-routing.md). Seed 22292 is [a bug of moves](bugs/bug-map-repair-forgets-move-target.md), unrelated to the tier.
`PlainRestoreWithoutTheSavedMapLeavesAUsableLogToAConcurrentGiveUp` scripts the third row, and shows the empty shard without the fix. It also showed that the holder never opened its directory of the given-up shard,
whose lines so stayed out of the quarantine until a restart. A node now lists its directories again after each restore.

## A stub of a quarter of its object

In about 4 of 54 runs of `test_tiering.py`, one shard kept 19 KB locally for 77 KB of objects, instead of 6 KB. A lagging status was the first guess, and many unmerged parts the second. Both were wrong:
an unmerged part's stub is 7.5% of its object.

The test's eight batches are ten minutes apart, each has a row three hours in the future, and routing gives each to a random shard. If the idle merge ran before the upload, and one of a shard's batches was far later than
its others, the merge classed that batch as a [later outlier](time-segments.md), like the future rows. They then shared granules, and a stub keeps every granule with a future row. With one shard and one merged part:

| Batches | Future rows | Stub | Object |
|---|---|--:|--:|
| 0, 1, 2 | Yes | 5,244 | 62,361 |
| 0, 1, 6 | Yes | **19,257** | **76,469** |
| 0, 1, 6 | No | 5,070 | 61,452 |
| 0, 5, 6 | Yes | 24,479 | 87,351 |

That is the documented behaviour, with a bound of 16 MiB, so the test's precondition was wrong and the product is unchanged. The assertion also failed whenever a shard got no batch, in 1 of 128 runs by calculation.
It now has [its own test](replaced-tests.md#after-458ca2e8).

## Results

[tiering.md](../docs/tiering.md#measurements) has the figures. The first attempt at the p99, on a host with a load average of 100 and 100 queries a second, varied fourfold between equal runs.

A checked load of 100,000 lines a second for 100 s, with tiering after 25 s, gave 999 right answers and no wrong one. It ended with a node killed in a multipart upload.

## What remains

1. Measure cold queries with parts of production size, and a restore to objects at scale. Its tests use a directory, and one manual restore to SeaweedFS passed.
2. Run both fuzz targets in the sanitizer tree. They ran without sanitizers: 5.9 million stubs and 1.0 million credentials, without a failure.
3. Test Amazon S3 and a real token service. Only SeaweedFS and local mocks were used.

Known limits, roughly by their cost to a user:

- No command lists the objects that no log names. Only a deletion that they block names them. The objects of a shard that a give-up has removed are not listed at all.
- After a give-up, the collection also keeps objects that were uploaded since, which no given-up disk can name.
- A shard rewrites one tiered part at a time, at `--object-bandwidth`. A deletion completes only after the rewrites of every earlier mask, including those of a tenant's expiry.
- A node's shards share its 16 threads per core, and each lookup can use 64. A small node with many shards misses the 15 s.
- A label filter reads the granules that have aliases or escaped ids from the object, because the stub lacks that state.
- A backup retries a lost object for two minutes before it fails, as it would an unreachable node.
- A merge puts rows that are far later than the part's others into the same granules as rows from the future, and [the stub then keeps both](#a-stub-of-a-quarter-of-its-object), up to 16 MiB.
- In a flood of scans, [short queries of tiered lines still wait or are refused](#overload), and few scans finish.
- The cache is in memory only.
- The location cannot be changed, and nothing brings parts back to the disks.
