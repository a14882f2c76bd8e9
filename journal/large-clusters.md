# What broke with hundreds of nodes

Everything here passed on 3 to 9 nodes. It was found on separate virtual machines, with TLS on every link, in the order
below. [scale-of-release-0.1.0.md](scale-of-release-0.1.0.md) has the resulting figures. Runs on these machines are expensive,
so each figure is a single run, and several changes were made between two runs; where one change was not measured by
itself, that is said.

## 180 nodes acknowledged nothing

When 2M lines/s began on 45 machines, nothing was acknowledged for 35 to 45 s, and again after any slow moment of etcd. A
handshake costs about 4 ms on each side there ([tls-handshakes.md](tls-handshakes.md)), and three loops made them
without end:

| Loop | Change |
|---|---|
| A cancelled resend to etcd closed its connection, so a slow etcd got handshakes, which made it slower | Store connections persist |
| Every slow poll sent three election probes | Only writes probe; a read is its own probe |
| A peer handshake that took over 0.5 s was aborted and repeated | A silent connection fails its calls but stays open; nodes connect ahead of their first call, 40 a second |

etcd also got a higher priority than the nodes beside it. With all four changes, the same load on 30 machines ran from
its first second without a refusal. They were not measured one by one.

## Heartbeats grow with gateways times writers

A piece waits half a second for its seal on average, so nearly all of the 180 × 60 connections had an open call, and sent
four heartbeats a second: by that arithmetic 43,000 a second, beside 40,000 pieces and their replies. On these machines
the network tunnel costs more CPU than Wintrail does, mostly per packet.

| Option | Verdict |
|---|---|
| A longer silence timeout for pieces | It delays the failover in the worst case, which has 0.5 s to spare. |
| Hold each piece until just before its writer's seal | Not built. A writer would get a second's rows in 50 ms, and at 600 shards a connection carries less than one piece a second, so there is nothing to combine. |
| **The caller announces the time to the seal, and nobody expects a heartbeat before it** | Chosen. The worst case was already a writer that freezes just before its seal. |

A frozen writer is now noticed later on average, but no later at worst. The saving was not measured by itself;
[transport.md](transport.md) gives 11 µs per call for heartbeats.

## A restarted node was ready too early

The slowest acknowledgements of the first run with faults, 2.49 and 2.34 s, came when a machine returned, not when it
died. Clients went back to its gateways as soon as `/ready` answered, while its six nodes had 2,148 handshakes to do and
marked dozens of healthy peers unresponsive. `/ready` now waits for the first round of connections.

In the same run, seven queries of one generator failed on connections that had outlived the machine's power cut. That is
the client's business, so the benchmark now repeats a query whose connection was reset.

## 20M lines/s collapsed on 50 machines

400 nodes on 50 machines of 8 cores held 6M and 10M lines/s. At 20M they acknowledged under 5% of the load, with half of
the cores idle. The first guess was etcd, because refusals said `no_quorum`; its leader used 2 of its 4 threads. TCP showed
up to 5,000 retransmissions a second on one machine, most of them reported as duplicates, so packets were queued for
over 200 ms rather than lost. A plain all-to-all transfer then showed the limit: a machine receives about 210 MB/s (119 at worst) whether it
has 4 cores or 8, and this load needed 180 to 210.

| Tried | Result |
|---|---|
| Generators on the server machines, which halves the bytes received | Collapsed too, beginning with three machines that others found unresponsive |
| 100 machines of 4 cores, coordinators on their own, the heartbeat change, and a benchmark that retries `overloaded` at the same node | 20M lines/s held |

The benchmark had been part of the collapse. It retried each refusal at a random one of 400 gateways, so its generators
opened 33,000 TLS connections a second and fell 5 s behind their own schedule.

Groups of 6 shards would have made 400,000 pieces a second. A batch makes one piece per group and a query asks every shard
of one group, so the default group is now about the square root of the shard count: 24 at 600. No other size was run.

## A late writer stayed late

With 20M lines/s holding, the p99 was 1.85 s in every second: the hedge delay plus one commit. Two machines of 100 wrote
to disk 3.5 times as often as the rest, and one node there had reported 10,466 duplicate pieces while storing a fifth of
its neighbour's rows.

A slow writer that is late once has its pieces hedged, oldest first, and the second replica commits them ten times a
second. Each commit invalidates the writer's part, which it builds and stages again, until the hedges have taken every
piece. By then its next buffer is 1.6 s old. A gateway avoids an overtaken writer for a second, which ends this in a small
cluster; here a gateway sends to a shard only every 2.4 s.

| Option | Verdict |
|---|---|
| Avoid the writer for longer | Not built. The gateways that have not yet noticed keep the loop going. |
| Space the second replica's seals further | Not built. It slows every failover. |
| **After two discarded parts, the writer refuses the rest**, and the gateways move them at once | Chosen |

`SlowWriterRecoversAfterItsPiecesWereHedged` fails without the change. On the same machines, the median of each second's
p99 went from 1.85 s to about 1.33 s, and no machine wrote more than 1.2 times as often as the median. The nodes were also
restarted in between.

## Merges in step

The worst seconds of the 20M run, up to 9 s, were 48 s after the load began, when all 600 shards merged at once. Only a
shard's very first merge was staggered, and these shards had merged before, and had been idle since.
[merge-policy.md](merge-policy.md#taking-turns) has the change. The 20M run was not repeated with it.

By the same arithmetic, 60 equal shards reach the 1 GiB limit within one minute, so each shard now has its own limit, up
to 40% lower. There is no run without that change.

## Overload that we do not survive

- The 4x burst on the floor cluster of 30 machines. The storm's six writers need more than their links carry, and
  refused 1 MiB bodies were uploaded again until machines received 230 to 260 MB/s. Nothing was lost and the sampled nodes
  stayed near 250 MB, but the other services got 2.6M of 5M lines/s and waited up to 43 s. A server cannot refuse bytes
  that have already crossed its link; it would have to stop reading. The same burst on 100 machines was absorbed.
- 20M lines/s with 1,000 queries a second, started at once on caches that had never been used, with 15 billion lines
  stored. Queries and then inserts were refused within 6 s, clients gave up on gateways whose probes were late, and about 1% of
  the load was acknowledged until the clients stopped. The machines were 80% busy with 12% stolen, and all three etcd members
  used 2 cores or more. Two sampled generators each opened 100 to 200 connections a second at first and 2,100 in the end, or about 59,000 for
  all 28: a client that abandons a late gateway closes its connection, and its next attempt needs a handshake. That very
  likely sustains the collapse. [query-overload.md](query-overload.md) and [tls-handshakes.md](tls-handshakes.md) have what
  changed since; this run was not repeated.

## The floor hour

The hour itself was uneventful. What followed was not:

- Every earlier trial had queried a few minutes of data, so we had never seen 500 queries a second meet an hour of unused
  caches. One generator's acknowledged rate fell to 15%, and took 70 s to catch up. A failover has a little of the same cost,
  because only a shard's first replica has warm caches.
- The leader's power cut came while a second machine was rebuilding, so some shards had one complete, cold replica. The two
  remaining etcd members held three elections, and inserts stalled for 18 s. We suspected the cold queries. It was
  [our own resends](etcd-client.md#resends-prevented-the-election).
- The slowest acknowledgements of the freeze and the partition took 2.5 and 3.4 s; see the next section.
- 154 audit reads of the checker failed, 150 of them at a machine that was lost during the audit. The history was not
  kept, but the recorder explains the other four: it had one retry period of 90 s for the whole audit. The lost machine used
  it up, and each later read got a single attempt, also at a random gateway. Each source now has its own period, every failed
  attempt is in the history with its error, and a source that stays silent still fails P1. An ordinary read whose gateway is
  lost is repeated at another, and both attempts are checked.

## A machine that returns is slower than one that dies

The freeze cost 1.77 s when it began, and 2.52 s when it ended. Peers close a silent connection after 3 s, so six nodes that
wake up have, by arithmetic, 1,000 to 3,000 handshakes to make on four cores. Gateways went back to each writer at its first
answer, and clients to each gateway.

| Option | Verdict |
|---|---|
| Keep silent connections open | Not built. It helps a stopped process, whose kernel still acknowledges, but after a partition TCP's backoff is slower than a handshake. |
| The returning writer refuses for a while | Not built. Its refusals are as slow as its answers. |
| **Gateways prefer other replicas for twice the outage, at most 10 s** | Chosen. A false alarm of 0.2 s then costs only 0.4 s of two writers. |
| **`/ready` fails after a pause or an isolation**, for 40 ms a node | Chosen. A lost site or a lost store alone does not count, or every node would be unready together. |

The partition's 3.4 s were at its start, for 1 to 3% of the requests of three consecutive seconds, about one machine's share.
Gateway failures were spread over the same three seconds, so the links probably did not all fail at once, and those requests
were at gateways that still answered their clients while losing one replica after another. That is an inference; nodes now
log slow commits and inserts, so that the next case can be traced.

With both changes and the new store client, 90 nodes on ten machines at 660,000 lines and 165 queries a second went through a
power cut, a freeze, a partition, and the etcd leader's power cut alone and during a rebuild, with a longest
acknowledgement of 1.89 s and no failed query. There is no run of that cluster without them.

## The floor again

On `0b9ae1e`, with 17 minutes of ingest, because an hour on 138 cores was beyond the budget. Each miss of
[docs/scale.md](../docs/scale.md) and its cause follows. Only the refused grants were fixed; see
[transfer-grants.md](transfer-grants.md#on-the-floor), which also has the burst with coordinators on their own machines.

| | First run | Second run |
|---|---|---|
| Longest acknowledgement: cold queries (an hour; 17 minutes of data) | 25 s | 1.51 s |
| A freeze | 2.52 s | 1.87 s |
| A partition | 3.41 s | 2.45 s |
| The leader's power cut during a rebuild | 18 s, three elections | 2.55 s, one election; then 11.9 s |
| A power cut | 1.92 s | 3.67 s |
| A machine destroyed | 1.99 s | 4.15 s |

**The power cut's 3.67 s.** 172 of 173 slow inserts waited for one node, the second replica of shard 30. The writer's
connections were reset at once, but that node's first commit began 1.9 s later, and took 0.85 s. The only wait before a commit is
the loading of the key index, which the log of steps does not cover at that point. The third replica, which got the hedges, was
as late. Parts are written past the page cache, and the shard's queries arrive cold at the same moment. Why the first run, with
three times the keys, was faster is not known. Keeping the index current on the second replica would remove this wait, for a read
of each part's keys and twice the index memory.

**The destroyed machine's 4.15 s, and its failed queries.** The second replica of shard 52 was on the slow machine, which used
2.07 cores for ingest against a median of 1.27, and 2.8 of 4 with queries. With that shard's cold queries it stopped answering
heartbeats, so its own shards were hedged too: building took up to 0.3 s and loading a hedge's keys 0.3 s, two or three times
over. Its throttle refused queries, and a gateway does not retry after `overloaded`. The single failures of the power cut and the
partition were the same refusal at the replica that had taken over.

**2.55 s and 2.45 s** are a seal, 0.5 to 0.6 s of silence, and the second replica's first commit, which took 0.5 s in the
partition. The leader's cut added an election of about 0.5 s.

**11.9 s after the last fault.** The election had made the slow machine the leader. When the former leader's machine restarted,
during the rebuild, the slow one reached 3.4 busy and 0.6 stolen cores of 4. Its etcd used only 0.6 cores, at a raised priority,
yet all 60 shards logged slow commits: 966 of them, with 0.72 s in the append against 0.14 s in all other steps. The network
tunnel has no raised priority, so we suspect that packets waited for it. Hedges then made second writers, whose conflicts repeat
the slow append, and clients opened 100 connections a second each. It was still getting worse when the load ended. A supervisor that
hands over the leadership while its member is slow is the next thing to try; separate machines avoid it.

**The burst** ran with the same leader. In the 30 s before it no commit was slow. During it 3,549 were, in all 60 shards, with
0.81 s in the append and 0.13 s elsewhere, and that machine was at 3.8 of 4 cores against a median of 2.5. Grants did keep the
links free: the busiest received 132 MB/s on average, against 230 to 260 before. But a gateway takes late pieces for congestion, whatever their cause, so
it refused ordinary senders too, and writers refused grants to the busiest ordinary services. Other services got 2.1M lines/s,
against 2.6M before grants. The run cannot tell how much of that remains with a fast leader. Afterwards the same cluster worked
off the backlog at 6M lines/s.

**The p99 of 1.23 and 1.33 s, and newest-N at 80 ms.** A batch waits for the slowest of its ten shards, and a query for the
slowest of six, on machines with up to 0.8 cores stolen. The slow machine's event loops lagged by up to 15 ms, against 3 ms
on another. The median newest-N query took 27 ms. These were not traced further. The first 30 s of queries also read their parts from
disk.

**P3.** We ended the recorder 55 s into the last rebuild, to save machine time, and its clock does not exclude rebuilding
replicas. The verdict stands as recorded. That rebuild took 148 s for 5.6 GB, against 70 s for 7 GB earlier; it nearly stopped
while the cluster was overloaded.

## One host

600 nodes on one host failed for three reasons that had nothing to do with Wintrail. The kernel has no netem, and the
user-space link of the other fault scenarios forwards 1,500-byte packets on one thread, so `delay_packets` replaces it.
Autogroup scheduling gives each session an equal share and ignores nice values between sessions, so etcd and the delayed
link each weighed as much as one node. And 1,800 replicas that fsync every second on one ext4 file system drove the load
average over 1,200; on tmpfs the same run passed. That run used eight cores on average. Confined to eight, `54335fb` lost its
store at the first kill, with a load average of 600, and stayed without it until the load stopped: even connections to a local
member timed out, and nodes marked peers unresponsive 355,000 times. The build before the new store client failed within 10 s,
with no fault at all.
