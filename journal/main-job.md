# The main job on separate machines, with the incident mix

[docs/scale.md](../docs/scale.md) has the method and the current figures, and [scale-of-release-0.2.0.md](scale-of-release-0.2.0.md) the tables that the first sections below refer to. All runs are at 2M lines/s with TLS, one run each.

## The way there

| Commit | Machines | Data | Cores without; with 500 queries/s | Result |
|---|---|---|---|---|
| `e59805b` | 30, of which 15 took clients | 2 min | 13.1; over 78 | Inserts fell to zero. See [idle-cores.md](idle-cores.md). |
| `6c3b6ee` | The same | 3 min | 12.5; 34 | 989 queries timed out, and inserts took up to 13 s. The link window took CPU delay for a queue. |
| `be542c3` | 60, and 12 gateways | 3 min | 12.9; 28.8 | No failure. Newest-N p99 86 ms; every other kind under 0.8 s. |
| `5a25a2a` | 90, and 12 gateways | 1 h | 12.8; 41.5 | 2,760 failed queries, 2,754 of them in the first 90 s. Newest-N p99 63 to 87 ms. Acknowledgements within 2.0 s in the faults, but up to 16 s beside a starved gateway. A backup at 170 MB/s left them within 1.4 s. |
| `156d725` | 60, and 12 gateways | 1 h | 12.1; 29.4 | The table in the manual |

The simulation and one host had found none of the first two failures. Five minutes on real machines found both, so run that early.

Between the two hours, services began to start on two shards, cold scans began to prefetch and stopped running on all three replicas at once, and query execution became
cheaper. We did not separate their gains on these machines.

## Misses of the hour

- **Acknowledgements of up to 19.7 s during a rebuild, which is a regression** from 2.0 s. The replaced machine held the writers of two shards. Each asked its peers for an
  hour of batch keys, which `Deduplicator::collect_keys` reads in one reply. By estimate that is 100 to 200 MB, three times what it was with groups of 6. Both peers were
  silent for about 2 s at a time, the call reached its 3 s timeout, and it was repeated for a minute. The logs show that much; that encoding the reply on the event loop
  causes the silence is an inference. The keys should come in pages, and a writer without its index should leave inserts to the standby. The `key-index` scenario misses
  this, because its replicas keep their parts. Not fixed.
- **Up to 16 s just after that machine was destroyed.** One of its shards loaded keys for 1.9 s. The rest was not traced.
- **Cold queries, up to 6.9 s, and scans after a failover, up to 8.3 s.** One replica serves a shard's scan. At the measured 0.29 s of CPU for a warm shard-hour, 1 s is within
  reach only with the caches that the first run builds. Spreading counts over the replicas is in `bda5389`; it was removed unmeasured, since we expect it to cost more CPU once the caches are warm.
- **Newest-N, p99 49 to 57 ms with a median of 15 ms.** The floor is three round trips, about 8 ms. On a sixth of the cluster at `3036a39`, the p99 was 21 ms without ingest, 33 ms with it,
  and 58 ms with the other kinds of query too.
- **9.1 s without a fault of ours**, on `4d047b8`, while one gateway's machine lost 1.1 to 1.3 of its 3 cores.

## The flood

| Gateways' build, on a sixth of the cluster with two gateways | Queries/s | Longest acknowledgement |
|---|--:|--:|
| `3036a39`, twice | 3,000 | 2.4 s |
| `2f6a3c3`, without the query throttles | 8,000 | 34 s |
| `b54438e`, with query credits | 8,000 | 22 s |
| `8ec56c7`, with a second epoll set | 3,000 | 25 s |
| `2e72097`, with a tenth of the event loop for it | 8,000; 15,000 | 2.35 s; 2.88 s |
| `1a7e3c4` | 12,000 | 2.97 s |

On the whole cluster, 20,000 a second still caused 27 s, although that is fewer for each gateway. There the gateways' machines were saturated (2.2 busy and 0.4 stolen cores of 3,
0.95 of them ours), and gateways demoted themselves four times, which closes their clients' connections; two gateways never do that. We did not separate those causes. The flood also had
15 generator processes on five hosts. Cheap queries from other hosts were refused after 3 s, which is the longest wait for credits.

## Efficiency against 0.1.0: 2.1 to 2.4 times, for a target of 3

At 100 queries a second, 0.1.0 takes 28 to 30 cores and we take 13, where `277230a` took 16. By estimate, ingest alone is 11 of them, so free queries would give 2.6 times, and 3 needs cheaper
ingest. On these machines a gateway spends half of its time decoding; [seal-and-merge-cost.md](seal-and-merge-cost.md) and [piece-cost.md](piece-cost.md) have the attempts. The ratio would be higher
at a higher query rate, but 0.1.0 already times out on the busiest service's `| json` queries at 100.

The comparison has no gateway-only nodes, because 0.1.0 lacks them.

## Groups of 2

With `--shards-per-group 2` and widening (`11d8412`, 30 machines, 110 s), ingest took 11.7 cores against 12.3, and 500 queries a second brought that to 21.7
against 28.4. That is a far larger gain than the 4 to 6% [on one host](service-spread.md), because a shard request costs more here. So 2 became the default.

## The burst: 6.0 s, for a limit of 2.5

With groups of 6, at `11d8412`, the other services waited at most 2.09 s. With groups of 2, one generator's requests of four consecutive seconds took up to 6.0 s, and all others
at most 2.0 s. Those seconds began 9 s into the burst, long after the widening. The logs show two machines that found each other silent for three seconds while they answered the rest, so we
suspect the tunnel between them. A gateway whose link to a writer stalls should take 0.55 s more than the usual 1.2 s; why it took longer was not traced, and the run was not repeated.

## 20M lines/s

See [peak-load.md](peak-load.md).

## Release 0.4.0 on a sixth of the size

The question, which one busy host cannot answer: with one replica on each node, separate disks and real links, do the gains of one host carry over, and does the main job meet its latency limits through a power cut and a freeze?
Several of those gains need many shards on a node. Both releases run on the same machines, because machines have differed by 27% between two runs.

There were 12 storage machines with three nodes each in three sites, 12 shards, 3 gateways, 3 coordinators and 2 generators, with TLS. The load was 400,000 `incident` lines a second for 240 s, with 200 queries a second from 70 s on.
One storage machine lost power for 20 s, and another froze for 15 s. Each release ran once, 0.4.0 first, as of the commit "Link to alerts from the README and the guarantees" with a profile. Other tenants took 7 to 40% of the machines' time.

| | 0.4.0 | 0.3.0 |
|---|--:|--:|
| Lines lost or duplicated, of 96 million; wrong answers; failed queries | 0; 0; 0 | 0; 0; 0 |
| Cores for ingest: gateways; storage nodes; etcd | 1.05; 1.34; 0.2 | 0.79; 1.09; 0.2 |
| Further cores for the queries | 1.5 | 1.8 |
| Of those, the storage nodes' query workers; their event loops | 0.86; 0.40 | 1.19; 0.48 |
| Thousand lines per CPU-second, with queries | 98 | 103 |
| MB/s from the gateways to the writers | 61 | 130 |
| Longest acknowledgement in the first 5 s; afterwards, s | 4.6; 2.4 | 3.3; 2.4 |
| Newest-N, median; p99, ms | 22; 266 | 16; 193 |
| Id lookup p99, ms | 1,622 | 1,638 |

**The answer is no: the gains of one host do not carry over, and the latency limits are missed.**

- Compression between sites takes about 0.3 cores here, and a host without sites never pays that. The queries became cheaper by about as much.
- With one replica on a node, every message wakes an idle virtual processor with cold caches. A shard request takes 0.57 ms on the storage nodes' event loops, in four wake-ups: the request, the peer's probe, its reply, and the worker's result.
  Only fewer wake-ups would help, such as a read lease instead of the probe, or cheap scans on the event loop. Neither was built.
- The faults caused none of the longest waits. Those came when 800 senders connected to a cold cluster, which was not traced, and while one gateway's event loop was up to 0.4 s behind, on the machine with the most stolen time.
- An id lookup has a limit of 10,000 lines, so with fewer than 24 shards each shard request waited for 300 kB of link credit, although its reply is nearly always empty. That explains why only this class took seconds.
  A first request to four or more shards now asks for no more lines than need no credit. The fix has not run on separate machines.

## Release 0.4.0 for a full hour

The question, which one host cannot answer because it holds neither an hour of lines at the full rate nor real links: with 7 billion lines stored, do queries from empty caches, a rebuild, and the loss of a site followed by
a second machine stay within the limits? The only earlier hour, on `156d725`, missed them by 10 s for first queries and by 19.7 s during the rebuild. The rollups, the fragment counts and the paged batch keys that should
remove those misses have run on at most 16 minutes of lines. The cluster has the main job's size, because the tails of a query of all shards depend on the number of machines.

A second question for the same machines, once that run has been audited: does the cluster return by itself from a power cut on all machines with 9 billion lines stored, and does `4a511531`,
with an [attempt at a gateway's slow link](machine-health.md#a-gateway-with-a-slow-link), take the full load from its first second?

[docs/scale.md](../docs/scale.md) has the tables, and [where-the-time-goes.md](where-the-time-goes.md#a-full-hour-of-release-040) the profile. The machines were held for 90 minutes, or 412 core-hours.

**The answer to the first question is no.** Nothing was lost, and no query failed in any fault, the loss of a site and a second machine included. But the run reached 72,000 lines per CPU-second, against a target of 110,000 and 68,000 for
`156d725` on other machines, and it missed every latency limit in some phase.

| Miss | Before | Now | What we know |
|---|--:|--:|---|
| Acknowledgements during a rebuild | 19.7 s | 6.0 s | The stall on batch keys, which lasted a minute, did not recur. The remaining delays were single seconds, were not traced, and resemble those without a fault. |
| First queries of one service; of all services | 6.9; 10 s | 1.9; 9.0 s | In the first 30 s, the search for a new word had a median of 5.3 s, and 0.54 s over the run. Merged parts are read from the disks then: the reads rose from 800 to 1,200 MB/s. |
| Failed queries | 1 | 5 | All were the same percentile of the eighth busiest service, in the first five seconds. They came from the generator that was starved of CPU, which may have added to their time. Not traced. |
| Acknowledgements without a fault | 9.1 s | 43 s, then 8.4 s | The 43 s are [a gateway with a slow link](machine-health.md#a-gateway-with-a-slow-link), whose fix was later reverted. Of the later seconds over 2.5 s, most were at the generator of the busiest service, whose machine sent 130 MB/s through its tunnel. |
| Acknowledgements after a site's loss | Not run | 15.9 s | The eight remaining gateways got 50% more uploads, of which the guaranteed rate covers 25%. The link windows of two fell to 128 KiB, and one refused 112 inserts. |
| Newest-N p99 | 49 to 57 ms | 80 to 236 ms | The median was 21 to 29 ms, against 15 ms. A round trip took 3 ms instead of 2, and other tenants took up to 45% of a storage machine. We did not separate those causes from the code. |

The answer to the second question is yes for the restart, which took 6 s. The cold start took 4.1 s at most, with no refusal, and no gateway sent its clients away. A third run repeated the site's loss on that build, to see whether
the new demotions make the remaining gateways push their clients at each other. They did not: there were three demotions in 130 s, one of them before the loss, no insert was refused, and the longest took 7.1 s, with generators up to 4.1 s late.

The first status after the bootstrap also said that the store had lost data, for a few seconds. A replica had read the cluster map before its shard's log existed. That is fixed.

**The run of 600 shards was not made.** Its condition was a prediction that it meets the limits. One host gives an acknowledgement p99 of 1.1 to 2.6 s at 600 shards and 1.7 times the CPU for a line, and these machines give 1.39 s at 60, and 113 ms for newest-N.

## Seal phases on a quarter of the size

The question, which one host cannot answer because its 60 writers share cores and have no links: does one common seal phase, or a few adjacent ones, shorten acknowledgements on separate machines without lengthening
their slowest 1% or that of the newest lines? A quarter of the main job is the smallest cluster that has a gateway in each site at its full rate, and enough shards for a batch to wait for the last of many.
[seal-phases.md](seal-phases.md) has the answer.

## Release 0.5.0 on a quarter of the size

The question, which one host cannot answer because a wake-up, a link and the stolen time differ there: with one replica on each node, what do the cheaper messages, the row codec and the adjacent seals save against release 0.4.0, and does the
new link window take a cold start and a gateway's death within 2.5 s? The cluster is that of the seals' phases. The runs are too short for the costs of an hour's lines, which `measure_shard_mix.py` measures.
[where-the-time-goes.md](where-the-time-goes.md#release-050-on-a-quarter-of-the-size) has the answer.
