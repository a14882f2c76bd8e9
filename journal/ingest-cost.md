# Ingest cost against release 0.1.0

## Problem

Ingest CPU and stored bytes may be at most 10% worse than in 0.1.0, on any input. Microbenchmarks of decoding, sealing and
merging had missed that by up to 18 points ([json-parsing.md](json-parsing.md)). `compare_ingest_builds.py` measures whole
clusters side by side; its table is in [the last section](#the-figures-before-release-040). It was first missed on every input. The next
section has the result; the later ones describe that first state.

## Result

In small clusters, the median of all processes' CPU is now 0.94 to 1.07 times that of 0.1.0 on 14 of 15 inputs. **Plain text of `incident`
messages has 1.11** (0.99 to 1.12; another three runs gave 1.04, 1.05 and 1.11). In those other runs, `incident` Loki JSON had 1.10 to 1.12,
against 1.04 to 1.08 here. So both are at the limit. Loki JSON pays for stream labels in decoding, and a node's heap grows by about 20 MB more
than in 0.1.0, whose first touches count in a run this short.

At 2M lines/s, each build has its default groups, of 2 shards against 6 ([piece-cost.md](piece-cost.md)). The runs are on the quiet Zen 3, side by
side unless the row says otherwise:

| Reference load | Commit | CPU of all processes, of 0.1.0 |
|---|---|---|
| Plain, 90 s, alternately: 296.7, 279.6 and 278.7 s against 265.0, 247.2 and 253.9 | `a31a916` | **1.12, 1.13**, 1.10 |
| TLS, 45 s. In the last two runs, both builds fell behind for a while. | `8ec56c7` | 1.07, 1.04, 1.08 |
| Plain, 30 s | After the first two changes of `piece-cost.md` | 1.28, 1.19, 1.20 |

**Plain ingest with the default groups misses the limit by up to 3 points.** In the runs of 30 s, groups of 2 cost 9 to 10% more than
groups of 6, which an upgraded cluster keeps. Those runs put groups of 6 at about 1.07, before the later gains; they were not run for
90 s. The default stays, because it saves more on queries. A line takes 23.7 to 23.8 bytes against 24.7 to 24.9.

A new plain connection for each request cost 10% more than persistent ones in each of three runs of 25 s (`8ec56c7`).

## Wrong guesses

- We expected the cheaper network path to hide the decoders' cost. The nodes did come out within 10% on most inputs, but all
  processes together were 14 to 32% worse on every input. Most of that is in etcd, which no microbenchmark covers.
- The first harness had 48 senders for 267 requests a second. They waited for their responses, which triggered early seals
  and more than doubled the log entries. It now has 450.
- Lines without timestamps had taken 10.7% more bytes. In clusters it is 3 to 4%. The microbenchmark's arrival times were whole
  milliseconds, so 0.1.0 stored its gaps in that unit, which real arrival times do not allow.

## The store's fixed cost

Idle clusters of three nodes, by etcd's metrics over 8 s, one run each:

| | Transactions a second | Raft writes a second | CPU of etcd and the coordinators, ms/s |
|---|---|---|---|
| 0.1.0 | 4.5 | 0.75 | 39, 43, 46 (three runs) |
| With the store lease | 22.6 | 7.5 | 81 |
| One heartbeat writer, one request for each renewal, and no member list on the leader | 14.2, 16.8 | 3.9, 4.2 | 70, 75 |

The holders of the lease took over after one heartbeat interval, but the writer's period is that interval plus its request.
So all three competed, and a failed swap is a raft write too. They now wait for two intervals. Halving the writes saved less
CPU than we expected, because on this host any request costs etcd over a millisecond. The end-to-end gain was within the noise.

What remains is 3.3 writes and 6.7 reads a second for the lease, and 5 probes of the leader and of alarms. At 0.04 cores,
it alone uses up the 10% of any cluster that needs less than 0.4 cores.

| Tried | All processes, NDJSON | |
|---|---|---|
| 133,000 lines/s for 12 s, then 15 s idle | 1.20, 1.21, 1.24 | |
| The same with a heartbeat every 900 ms | 1.13, 1.13, 1.16 | Dropped. The lease would have to be longer to outlast an election, which delays every cold start, and the limit is still missed. |
| 12 shards, 28 million lines offered at 400,000 lines/s | 1.12; the nodes 1.06 | One run, on a host so overloaded that both builds reached only 280,000 lines/s. Stored bytes 1.08. |

[etcd-cpu.md](etcd-cpu.md#back-to-the-cost-of-release-010) has the later removal of most of this cost.

## Nodes

OTLP JSON attributes in the exporters' compact form are now matched by three comparisons. By itself that takes 18 to 19%
off decoding, which is now 9 to 13% faster than in 0.1.0 (medians of three runs on one shared processor).

Loki JSON, `incident` text and `nested` events stay at or over the limit. The decoders' profiles are flat: level detection, retry
evidence and stream labels each take about 1% of a node's CPU. The rest is in sealing and merging, which write stream
labels, column tables and message tables.

## Stored bytes of `incident` lines

A merge of 400,000 lines takes 37.37 B a line against 34.13: 1.4 more for fields, 1.4 for indexes and 0.4 for messages. Of the
fields, the lists of each key's entries take 1.07, and the directories 0.93. As Loki JSON, whose level label multiplies the
distinct records, a merge of 1.6 million lines still takes 10.4% more. These choices are open to the writer alone:

| Change | B a line | |
|---|---|---|
| Pages of weight 8,192 | 37.35 | |
| Separate pages from weight 1,024 | 37.38 | |
| Merged granules of 6,144 rows or more | 37.36 | |
| Index only values that occur in 8 rows | 37.32 | |
| zstd from 200 bytes, with matches from 5 bytes below 32 KiB | 37.29 | |
| zstd for templates from 20, 12 or 0 bytes a row | 37.15, 36.96, 36.79 | Every substring search decompresses them. At 0 it took 41 ns a line against 30, in one run. |

None was kept: they gain 1.6% at most, and that at the cost of queries. Listing rare keys once for several granules would
need another format. [part-size.md](part-size.md) has the encodings that later met the limit, and
[seal-and-merge-cost.md](seal-and-merge-cost.md) the work on CPU.

## The figures before release 0.4.0


All figures are from a shared 32-vCPU AMD EPYC VM (Zen 5) at a load average of 100 or more.

Decoding covers decompression, parsing, routing, encoding and hashing. Each figure is the range of three runs of
`build/release/bin/ingest_decode FILE 2000`, on 245 B lines of 3,000 services. Plain text has only their messages.

| Protocol | Decoding, ns per line |
|---|---|
| NDJSON | 178–190 |
| NDJSON with gzip | 438–494 |
| Elasticsearch bulk | 181–263 |
| OTLP protobuf | 283–309 |
| OTLP JSON | 362–425 |
| Loki protobuf, with snappy | 468–505 |
| Loki JSON | 225–281 |
| Plain text | 107–132 |

`tools/compare/ingest_protocols.py FILE` compares the protocols through a local cluster.

### Against release 0.1.0

Two local clusters of three nodes and four shards receive each request at the same time: 267 requests a second for 12 s, and
then nothing for 15 s, in which they merge. The lines are the generator's `standard` shape unless the table names another,
from 2,000 services. A request has 500 of them, or about 125 kB of the last four shapes. Each cell has the sorted ratios of three
runs, of this release to 0.1.0. Two clusters of one build differ by up to 7%.

| Input | Node CPU | CPU of all processes | Stored bytes |
|---|---|---|---|
| NDJSON | 1.01, 1.02, 1.03 | 1.02, 1.03, 1.05 | 0.97, 0.98, 0.98 |
| NDJSON without timestamps | 1.01, 1.01, 1.05 | 1.02, 1.04, 1.06 | 1.00, 1.00, 1.00 |
| Elasticsearch bulk | 1.02, 1.04, 1.06 | 1.04, 1.07, 1.08 | 0.98, 0.98, 0.99 |
| OTLP protobuf | 0.99, 1.03, 1.04 | 1.01, 1.03, 1.04 | 0.99, 1.00, 1.00 |
| OTLP JSON | 1.00, 1.04, 1.05 | 1.03, 1.04, 1.05 | 0.99, 0.99, 1.00 |
| Loki protobuf | 1.00, 1.04, **1.11** | 1.03, 1.03, **1.10** | 0.99, 0.99, 1.00 |
| Loki JSON | 1.06, 1.06, **1.14** | 1.04, 1.07, 1.09 | 0.99, 1.00, 1.00 |
| Plain text | 0.88, 0.92, 0.92 | 0.90, 0.94, 0.94 | 1.00, 1.00, 1.00 |
| `incident`, NDJSON | 0.97, 1.02, 1.03 | 1.00, 1.03, 1.04 | 0.98, 0.99, 1.00 |
| `incident`, Loki JSON | 1.06, 1.06, 1.07 | 1.04, 1.06, 1.08 | 1.00, 1.00, 1.00 |
| `incident`, plain text | 0.98, 1.09, **1.13** | 0.99, **1.11**, **1.12** | 1.04, 1.04, 1.04 |
| `container`, NDJSON | 0.96, 0.99, 0.99 | 0.98, 1.00, 1.03 | 0.92, 0.94, 0.95 |
| `json`, NDJSON | 0.98, 0.99, 1.01 | 1.00, 1.00, 1.05 | 0.95, 0.95, 0.96 |
| `nested`, NDJSON | 1.01, 1.02, 1.09 | 1.03, 1.04, 1.09 | 0.92, 0.95, 0.96 |
| `stack-trace`, NDJSON | 1.00, 1.04, **1.11** | 1.02, 1.05, 1.09 | 0.79, 0.81, 0.81 |

These are of commit `609e2aa`, at a load average of 40 to 200. **Bold** marks a run over the limit of 1.10. The nodes take 3.2 to
4.5 µs for an NDJSON line in this test, for all three replicas. [performance.md](../docs/performance.md) compares the releases at 2 million
lines a second.

```sh
build/release/bin/wintrail-bench generate --services 2000 --rate 133333 --lines 1600000 > lines.ndjson
build/release/bin/ingest_decode lines.ndjson 500 loki_json bodies
python3 tools/compare/compare_ingest_builds.py OTHER_BIN_DIRECTORY bodies/loki_json
```
