# The fault harness for real processes

The simulator replaces HTTP, TCP, TLS, etcd, the file system and threads with models, and does not run queries. A bug
in any of those, or a wrong assumption in a model, is invisible to it. The harness exists to find those.

## Design

**The recorder judges nothing, and the checker sees only the history.** So one checker serves every scenario and any
cluster, a failure can be judged again offline, and the checker itself is testable with planted violations. Each line
names its body and index, and reads ask for provenance. That turns P4 into an exact test, with no search over
orderings: a read at a position must hold precisely the lines whose blocks the log has at that position.

**Delay and loss are applied to packets, not to byte streams.** A TCP proxy can delay, but cannot lose a packet, so it
shows no retransmission timeouts, and those are what meet the 500 ms failure detector. Each machine is a network
namespace. nftables drops 1% of the packets, and `wirefilter` delays them in user space, which needs no `netem` module.
The measured round trip is 5.2 ms at the median, against the nominal 4 ms, and 19 of 1,000 pings are lost.

**A power cut must lose unsynced data.** SIGKILL leaves the page cache intact, so it tests no fsync at all. Each machine
has ext4 on a loop device, and a cut is `EXT4_IOC_SHUTDOWN` without a journal flush, then a new mount. The same file
system gives a real ENOSPC.

**The load is `wintrail-bench`, beside the recorder.** Python records a few hundred lines a second, which is enough for
ordering but not for load. The benchmark adds volume and open-loop latencies, and audits its own lines.

**`--short` drops every limit on speed**, so that CI does not depend on its machine. Everything else is judged alike.

## What it found

| Finding | Cause | Fix |
|---|---|---|
| `epoch` in the status stayed after a rollback and `restore-log` | Only the shards' epochs were raised | The cluster's epoch is raised too |
| A merge of 128 parts never committed while a replica caught up at `--send-bandwidth 500KB` | Merge results had a lower priority than catch-up, and no reserved share of the budget | They have a share |
| A node held 6.6 GB under runaway queries, against a documented 3.6 GiB | Free pages were purged only every 30 s | A bound on them; see `allocator.md` |
| Four queries for 100,000 lines of 3 KB stalled event loops for 140 ms, and held 1.2 GB on each peer | Each shard rendered up to 256 MiB into one reply before the gateway could refuse | Replies of at most 16 MiB |
| On a busy host, ordinary inserts were refused 631 times and took up to 7.1 s beside compression bombs | Once congestion set an admission limit, one bomb's 64 MiB filled it while the bomb queued to be decoded; small bodies also queued behind large ones for a decode permit | Requests up to 1 MiB ignore large ones that are still undecoded, and have their own permits. Both changes together: no refusal, and at most 1.8 s, at a somewhat lower host load. |
| Queries were twice as slow for most of a clone | Each asked the rebuilding replica first, whose busy event loop refused slowly | That node is asked last for 3 s |
| ThreadSanitizer reported a race inside OpenSSL in concurrent handshakes | The CA certificate's extensions are cached on first use, with atomics that it cannot see in an uninstrumented library | They are cached at load time, so no suppression is needed |

## Mistakes in the harness

- A scenario died for lack of a metric that does exist. The request had gone to a keep-alive connection that a restarted
  node had closed, and an error was read as an empty set of metrics. The client now checks an idle connection first.
- The probe for namespace support ran `ip link add b type bridge`. `ip` reads `b` as `broadcast`, so the probe failed
  everywhere and three tests were skipped. It was noticed only because a skip prints its reason.
- On a host with twice as many runnable threads as cores, one run of `merge-during-fetch` acknowledged almost nothing for
  40 s, with one node down. The two remaining nodes kept declaring each other unresponsive, and etcd timed out too. No
  line was lost. The likely cause is that the user-space link was starved of CPU while the client's retries multiplied
  the traffic, but that was not proved, and it did not recur. The link processes now run at a higher priority.

## An unexplained timeout

Under ThreadSanitizer, on a host with 60 runnable threads, `random --short` once failed P5: with three of four nodes
frozen, one insert had no answer after 10 s, against the documented 5 s. Its TLS handshake had taken 1.8 s on the
client's side, and inserts on established connections were refused after 5.05 s. In TLS 1.3 the server has one more step
after the client has finished, and that step queues again in a low-priority pool, which the benchmark's retries had
filled. That would explain it, but the history cannot prove it.

A later experiment supports it. With the `failover` scenario confined to two cores beside six busy loops, the benchmark,
which opens a connection whenever its earlier requests are unanswered, saw 5 to 21 s. The recorder's established
connections to the same gateway saw at most 1.5 s. A `failover` run on an overloaded host showed the same contrast
in three of its four slow trials with a frozen writer (3.5 to 6.2 s, against 1.4 s); ten such trials on a calmer host took 1.7 to 2.1 s.

## Measuring latency on a shared host

`merge-backlog` passed its first full run (p99 1.14 s), and then missed the p99 limit in three runs on a later commit,
with 7 to 60 s. The first of those was stopped. The other two kept their bounds, drained in 7 and 49 s, and gave no wrong answer. Each
miss was one window of one to a few minutes, at a different part count, in which unrelated processes on the host stalled
too. For the first two the cause is known: a cluster of hundreds of processes ran on the same cores. For the third it
is only inferred, from a simultaneous power cut in another scenario that took 15 s instead of about 2. The last run had
the same limits and workload, a raised scheduling priority and a calmer host, and gave 1.09 s. `nice` alone does not
raise it: each process of a cluster leads its own session, and Linux's autogroups share the CPU equally between sessions.

## The tail of an etcd election

One of 144 `failover` trials on hosts that were not starved took 2.54 s, with the leader killed just after staging. The seal
takes 1.05 s of the 2.5 s, so the election was the suspect. These are the times from SIGKILL until a follower names a
new leader, with 2 ms delay and 1% loss, both settings running side by side:

| Election timeout, heartbeat | Host | Elections | Median | p90 | Longest | Above 1.4 s |
|---|---|---|---|---|---|---|
| 500 ms, 50 ms | calm | 193 | 655 ms | 856 ms | 1,524 ms | 2 |
| 300 ms, 30 ms | calm | 218 | 401 ms | 549 ms | 1,223 ms | 0 |
| 500 ms, 50 ms | starved for a third of the run | 129 | 698 ms | 1,087 ms | 2,292 ms | 6 |
| 300 ms, 30 ms | the same | 147 | 425 ms | 736 ms | 1,470 ms | 1 |

So about 1% of elections need more than one timeout, and miss the limit if the leader died just as a part was sealed. 300 ms
would remove most of that. The default stays at 500 ms, because spurious elections under the load of hundreds of nodes
have not been measured at 300 ms, and each would stall every shard. `--etcd-flag` can set it.

## Query latency during a clone

The requirement is that the only live peer's p99 rises by at most 20%. The first full run gave ratios of 1.5, 9.6 and
2.7 for queries, and 1.03 for inserts. A per-second timeline of one continuous benchmark separated four causes:

| Cause | Median, and longest, query in a second | Outcome |
|---|---|---|
| None: two live peers, 6,000 unmerged parts | 3 to 4 ms; 10 to 20 ms | |
| A new benchmark's services are empty, so its first queries search every part | 40 to 75 ms; 200 ms | A defect of the test, on both sides of the ratio. Queries now start 21 s after their benchmark. |
| Neither peer answers the freshness probe, so each query reads etcd twice | 10 ms; 25 ms | Lasts only until the returning replica follows the log, about 0.3 s after its start |
| The rebuilding replica is asked first, and refuses | 5 to 8 ms; 30 ms | Fixed: 3 to 4 ms; 20 ms |
| The survivor takes over the dead peer's shards, and opens their 1,400 parts each | 80 ms; 250 ms, for one second | Remains |

A second reader checked that the changed test is as strict: the start-up spike had inflated the baseline. The baseline
window does carry 1,000 more lines a second, of about 18,000, which slightly favours passing.

The first guess was work on the rebuilding node that grows with its missing parts. A profile showed none: both event
loops were about a quarter busy, mostly in socket calls.

On a quiet host, and with later query code that keeps small parts open, that second did not appear, and the three
ratios were 0.69, 1.18 and 0.82. Which of the two removed it was not separated.

The last cause belongs to the peer's death, not to the clone, but the scenario kills that peer one second before the
clone, and one second is 10% of the window. Killing it earlier would make the check pass by making it weaker, so it
stays, and the report lists the p99 of each second beside it. Keeping standby replicas' indexes warm would cost memory and
CPU on every insert, for a state (thousands of unmerged parts) that needs merges to be paused.

## The query ratio of a rebuild

On `2d19fee` the newest-N p99 of a lone peer rose by at most 18% while it served a clone. On `0b9ae1e` the ratios were 0.97,
0.95 and 1.36 on a host that also ran sanitizer tests, and 0.98, 1.49 and 1.11 in a second run, which was started to exclude
that load. So the host's load does not explain it, and the scenario fails.

A trial has about 1,000 queries, so its p99 rests on ten of them, and the p99 before a clone itself ranged from 10.3 to 20.0 ms
between trials. That may be all there is. But the median also rose by about a fifth in two of the first three trials, and between
the two commits queries gained a throttle that follows the event loop's lag, and lost their readahead. Neither was tried
alone. The limit and the scenario are unchanged.

With byte credits and the CPU scheduler, on a quiet 8-core machine, the ratios were 1.03, **4.47 and 2.16**, so the limit is still missed. The
excess is in the clone's first two seconds (72 to 94 ms, against 15 to 17). A profile of the whole clone shows no single cost: the peer's
event loop uses a quarter of a core, spread over transfers, probes and inserts. Those seconds also hold the start of the rebuilding node, which
is then the only peer for freshness probes, and the first queries for the shards of the killed one. Neither was isolated then;
[query-latency.md](query-latency.md) has the trace.
