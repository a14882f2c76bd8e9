# Backup and restore

## Problem

There was no backup. A copied data directory is an old disk, which catches up with its peers or is refused by a new cluster.
A backup has to copy files that merges replace every few seconds, from replicas that may die, and a restore has to create a
log that the start rules accept. Only the chosen designs were built; the others were rejected on paper.

## Who copies

| Option | Verdict |
|---|---|
| Each node uploads its replicas | Scales with the cluster, but every node needs the credentials or a shared mount, and the cluster needs a job state that survives failures. |
| The command reads through any gateway | Works behind a load balancer, but sends every byte twice. |
| The command reads from the replicas | Chosen. Nodes keep only leases in memory. One machine's link is the limit: at 2M lines/s and 35 B a line, new data is 70 MB/s. A first backup of 30 such days (180 TB) would take 17 days at 1 Gbit/s. That is the reason to build the first option one day. |

## A consistent image

| Option | Verdict |
|---|---|
| Pause merges | A long backup would cause a merge backlog, and a killed one would leave merges paused. |
| Pin nothing, and start again when a part is gone | A throttled copy may never overtake the merges of the newest parts. |
| Pin all shards at the start | One point in time, but every shard keeps its replaced and expired parts for the whole backup. |
| Pin one shard at a time, under a lease | Chosen. Shards have no common order anyway, and each image includes all that was acknowledged before the start. |

A query's snapshot was the obvious thing to pin, but it may show the sources of a merge, so its files are not the ones that
the state names. The image is the log's own state, and a replica that lacks one of its files passes the shard on. The state
and the map stay encoded from the node to the restore, so a new field needs no change here.

## Removing old backups

Lock objects need timeouts, and would block the resumption of a killed backup. None is needed: a file that has left a shard's
state never returns. So a backup may remove any file that existed before its own images and that no kept manifest names. That
can only harm a backup that began earlier, and that one finds the new manifest before and after writing its own, and gives up.

## Restore

Importing parts through a running cluster needs a new log entry, because `CreatePart` adds one block, and would send each byte
through one machine. Instead a node's directory is filled before it starts, and the protocol sees an ordinary disk. A flag in
the node's configuration would have saved a command, but would seed a replaced disk from a stale backup months later.

- The seeded log is marked incomplete, like an empty disk, so it cannot vouch for entries that an earlier disk confirmed.
- A `StartEpoch` entry skips the positions that the old cluster went on to use.
- Retention counts from the insert, so a restored backup that is older than its retention would have been dropped within
  seconds. The restore now refuses until it is told which retention to use.

## S3

libcurl signs requests, and Debian 12 ships it; the AWS SDK is not in Debian 12. A part is one streamed `PUT`, so there are no
multipart leftovers, and the last chunk is withheld until the file's checksum is right. Linking libcurl adds 26 shared
libraries: `wintrail --version` went from 19 to 32 ms of CPU, and from 20 to 24 MB resident.

## Cost

Three idle nodes with TLS, 24M lines in 0.85 GB, nine full backups on a host with a load average of 70:

| CPU-seconds for each GB | Directory | SeaweedFS |
|---|---|---|
| Nodes | 0.86 to 1.07 | 0.77 to 0.89 |
| Of that, their event loops | 0.61 to 0.80 | 0.54 to 0.65 |
| The command | 1.1 to 1.4 | 0.84 to 1.01 |

So a node at its default send budget of 100 MB/s spends under a tenth of a core, and a chunk of 1 MiB costs its event loop
about 0.7 ms. An unchanged cluster's next backup took 0.12 s, and a restore onto four nodes 4.4 s (6.3 s from SeaweedFS).

## Latency

The target was at most 20% more at the p99. It is met for acknowledgements. For queries it was met for nine of twelve kinds when
the machine had spare cores, and missed when it had none. [query-latency.md](query-latency.md#deletions-and-backups) has a later run, with one miss.

| Machine | p99 of newest lines without a backup | With one |
|---|---|---|
| Shared, load average 80 | 63 to 1,776 ms | 187 to 548 ms |
| 8 cores for the generator, three nodes and the command; it saturated by itself as the data grew | 47, 47, 184 and 1,841 ms | 113, 1,450, 1,919 and 1,772 ms |
| 32 cores | 17 to 136 ms, median 19.9 | 20 to 30 ms, median 22.8 |

A profile of the nodes shows kernel copies, `memmove` and AES, and no hot spot of ours. Three quarters of the command's time was
in the kernel, much of it allocating pages of the tmpfs that stood in for a remote disk. The floor for a node is one read, one
encryption and one send, perhaps half of today's 0.9 s/GB. So the likely cause on 8 cores is the 0.4 core that both need
together, because [queries start only on idle cores](idle-cores.md); that was not isolated. Not tried: smaller chunks, a lower
default bandwidth, which could not keep up with 2M lines/s below about 100 MB/s, and a bandwidth that follows the idle cores.

## On separate machines

During 55 s of a backup at 170 MB/s from 180 nodes (`5a25a2a`, 2M lines/s, 500 queries a second), against the 55 s before it, the p99 rose by
1% for acknowledgements and 12% for the newest lines. It rose by over 20% for four of the twelve query kinds (id lookups 164 to 299 ms, scans of all services 3.1 to
9.0 s), and fell by over 20% for four. One query failed. With a single pair of windows, that does not separate the backup from noise.

## The effect on a running cluster, before release 0.4.0

A backup costs the nodes about 0.9 CPU-seconds for each GB, with TLS. On machines without a spare core it slows queries,
so lower `--bandwidth` there, and run the command on another machine.

`tools/backup-latency --rounds 3 --duration 20s`, on one 8-core VM: three nodes take 200,000 lines and 200 queries a second,
with and without full backups at the default bandwidth. Each figure is the median of six runs' p99.

| Request | Without | With | Ratio |
|---|--:|--:|--:|
| Insert | 996 ms | 1,011 ms | 1.01 |
| Newest lines | 20.0 ms | 23.2 ms | 1.16 |
| Status by route | 23.9 ms | 29.6 ms | **1.24** |
| Ten other kinds of query | | | 0.81 to 1.17 |

The runs vary more than that: two halves of those without a backup have ratios of 0.54 to 2.7.

## Why `--verify` is off by default

A backup compares only the sizes of the files that earlier backups stored, so it transfers only new files. `--verify` reads every reused file and
replaces the damaged ones, which makes each backup read the whole repository. That cost follows from the design, and was not measured.
