# A flood of queries at the gateway

## Problem

On separate machines (two gateways of 3 cores, TLS, 333,000 lines/s), 8,000 queries a second from clients that time out after 5 s halved
the goodput of inserts. The storage machines used 0.6 cores. The gateways' event loops were saturated, each held 11,000 connections, and
at the limit of 15,000 new connections for inserts were refused. The load simulator passed, because its clients cost no sockets.

## Steps

The local runs put a gateway-only node on one core of a loaded host, with 150,000 lines/s from one address and 8,000 queries a second from
another. One run each, unless several are listed.

| Version | Separate machines | Longest acknowledgement, locally |
|---|---|--:|
| The loop starts one query in each turn (`e1bdb62`) | Median 8 s, but the insert generator lagged too | 6.3 s |
| Credits for shard requests, and at most 4,096 unfinished handshakes (`b783628`) | Median 2 s, maximum 22 s, goodput 65% | 8.0 s |
| And a second epoll set for hosts with many connections that do not insert | | 5.8 and 6.5 s |
| And their new connections closed at once, up to 1,024 a turn (`0b3075d`) | | 2.5 s |
| And credits shared between client hosts (`8ec56c7`) | Maximum 25 s, already at 3,000 queries a second, where `3036a39` had 2.4 s | 5.3 and 2.7 s |
| **And a tenth of the loop even when it is idle, six more credits a query, and every query connection of a busy host deferred** (`2e72097`) | p99 1.43 s, maximum 2.35 s, no failed cheap query. At 15,000 a second: 1.63 s, **2.88 s**, none. | 2.6 s |

- **Ordering the starts was not enough.** A query that waits a second for its refusal holds a connection, so its client opens another.
- **Wrong guess: that quick refusals would suffice.** Gateways refused 2,700 of 3,300 queries a second, and still spent 260 µs of the loop on
  each. The handlers of inserts stayed at 1.03 s. Inserts waited outside them: a body needs several turns, each turn served thousands of query
  sockets, and a sender whose acknowledgement was late found the listen queue full (23,823 overflows).
- **A bounded slice alone left the listen queue full.** A handshake from a third address took 2.2 s, which is two retransmissions of its SYN.
  With 64 accepts a turn, the kernel's queue of 4,096 never emptied.
- **Giving the flood the loop's idle time was wrong.** The machine saturated (2.3 busy and 0.4 stolen cores of 3, over half of it network processing), with
  9,000 connections. And a loop that never sleeps looks seconds behind to `GatewayHealth`, which closed the connections of its insert clients.
  The last step's three changes were not measured apart on separate machines.
- **Judging hosts by all their connections that do not insert** would have limited a proxy that reconnects thousands of shippers. Only query connections count.
- **Shedding at any size** reset 412 connections of 300 scanning clients, which expect 200 or 503. It now starts at 1,024 connections.
- **What remains locally is the onset**, with its handshakes on the same core. After three seconds, the longest acknowledgement of each second was 1.0 to 1.6 s.

## Choices

| Question | Decision |
|---|---|
| What bounds queries? | Shard requests in flight, which covers the loop and the link alike. A share of the loop's time would not cover results on the link. |
| Expensive queries would hold all credits | A credit returns after 50 ms, so at least 5,120 credits a second are granted. Replicas queue the rest by cost. |
| Who goes first? | The tenant, and then the host and shape, that holds the fewest credits. Taking turns would give a cheap shape one start for each query of 60 shards. |
| Which sockets are deferred? | By host, because a new connection has sent nothing. Deferring every query would put cheap ones of other hosts behind the flood. |
| Handshakes at a lower thread priority | Not built. The loop waits for a running handshake when it closes the connection, and shares OpenSSL's locks with it. |

**Inserts from the flood's own address are not protected** once they need a new connection: they took up to 32 s on separate machines. Telling
them from queries takes the handshake, which is the cost to avoid. Established health probes of such a host now keep their priority, so that
shippers need fewer new connections; that was not measured. A flood from hundreds of hosts with under 64 connections each meets only the credits. Cheap queries from the flood's address share its socket backlog.

## Pacing

**Superseded** by [the hosts' shares of the event loop](#shares-of-the-event-loop).

The stress test sends 5,000 incident queries a second, from the inserts' address, to six nodes on two cores that answer about 500. Inserts had 7% of their goodput and took up to 36 s. A profile showed 80% of the CPU time in
event loops and query threads. Credits return after 50 ms, so they stop limiting exactly when replies are late for lack of CPU: six gateways still start 30,000 shard requests a second.

Each figure is the longest acknowledgement in one run, on a host with a load average of 40 to 150. The commit window changed between the first rows too.

| Version | Longest | Why it was left |
|---|--:|---|
| A shape with a backlog starts one query at a time while the loop is busy | 2.0 s, and 4.3 s as the flood ended | Other hosts' queries waited behind it. |
| 64 credits for 250 ms, with shapes in turn | 3.6 to 18 s | A frequent cheap shape starved in the unit test. |
| 32 credits for 500 ms, only for shapes with a backlog | 41 s | The flood has 17 shapes, and went on in those without a backlog. |
| And their host's other shapes run one at a time; also with a fixed pace | 36 s; 28 to 41 s | Those still started 25 to 190 queries a second on each gateway. |
| A fixed pace for the whole host | 2.3 to 3.1 s | **It outlasted its cause.** In the simulator, the host's ordinary queries then kept their own backlog. |
| A pace that follows the loop's spare time | 2.9 s | The first 100 ms were not paced. |
| And it starts at 16 waiters, whatever their age | 2.8 s | Another host's queries were paced too. |
| **And only for hosts with at least the mean of the waiters, from 100 credits a second** | 2.36, 2.46 and 1.44 s | In the last run, acknowledgements took 3.2 s some seconds after the flood. |

What remains is the first two seconds, in which the flood opens about 3,000 connections and the caches are cold. After them, acknowledgements stay within about 1.5 s. Ordinary queries from the flood's address and tenant
fail with it, because nothing tells them apart. Those of other hosts no longer fail: `other-host-query-flood` had 121 failed attempts, and now has none, so it is no longer a known bug.

### Pacing probably fails ordinary queries on a saturated host

In one of three runs of the main job on one host (`c5139b1`), 1,035 queries could not start within 3 s; release 0.3.0 failed none. **It was not traced.** The likely cause is that 16 waiters beside a loop that inserts keep busy start the
pacing, whose own backlog then sustains it. The pace rises only if the loop has spare time at over 70% of the starts.

A unit test reproduces that: after a stall, 55 queries a second were refused for as long as the loop stayed busy. Starting the pacing only from 256 waiters fixed it, but failed six queries of another host in the
`other-host-query-flood` simulation. So 16 waiters start a trial of a second, at most once in 3 s, and only 256 waiters continue it. A gateway with under 85 queries a second cannot reach that. The main job has not run with
this change.

The trial costs some of the flood's protection. In one run each, side by side, the flood's longest acknowledgement was 2.9 s without a trial, 5.5 s with one of 300 ms, and 3.4 s with one of a second. All three miss 2.5 s.
A flood delays the event loop, so its waiters reach 256 late. Pacing by the queries' own share of the loop's time would need no threshold, and is the next thing to try.

## Shares of the event loop

Pacing decided from the waiters, which it then kept waiting itself. So it either began late or outlasted its cause. The decision now rests on arrivals, which no throttle changes: each query is charged to its host at
0.2 ms a credit, and the hosts' debts are repaid from the loop's time. That is the elapsed time while the loop has spare time, and otherwise its CPU time, so a loop that competes for its core shares out less. A query that
arrives beyond a debt of 256 credits is excess. Excess queries go last, and while the loop has no spare time they run one at a time and keep their credits until their replies.

The rows are single runs of the stress test's flood, shortened to 8 s, on a host at load averages of 60 to 290, where the same work took up to twice the CPU time from one run to the next. They show only large differences.

| Version | Longest acknowledgement | Queries answered a second |
|---|--:|--:|
| Pacing | 2.8, 3.0 s | About 100 |
| No pacing; query workers at nice 19 | 18 s | |
| And credits expire only while the loop has spare time; also with only 32 credits then | 6.2; 6.6 s | |
| The last one, at the usual nice value | 3.2 s | |
| Credits never expire; 256, 64 or one while the loop is busy | 12.8, 1.7, 1.4 s | |
| 32 or 64 credits that never expire, and tokens from a timer, which a late loop runs less often | 10.5, 13.1, 13.7 s | 220 to 260 |
| The same with one query thread instead of four; with time slices of 600 µs for insert workers; with both | 7.3; 1.6; 6.4 s | 250; 710; 590 |
| **Excess queries one at a time** | 1.6, 2.2, 2.8, 3.4 s | 300 to 540 |

- **Wrong guess: that a lower thread priority would protect inserts.** At nice 19 the query workers still got 0.4 of the two cores, and inserts' threads waited ten times as long as they ran. Each node is a control group there, and
  a commit needs dozens of wake-ups. Only fewer runnable threads helped.
- **Wrong guess: that the lag of a timer measures the shortage.** The loop has a short time slice, so its timers stay nearly punctual while the workers wait.
- **One query at a time for everybody** protects inserts as well, but would fail ordinary queries whenever inserts keep the loop busy.
- **What remained was the first second.** There 1,350 of 3,000 shard requests were hedges, to replicas with cold caches, which the retry budget had saved up for. [They are now bounded otherwise.](overload-ablation.md#the-retry-budget)
- **A flood below its share** still fills the replicas' cores: in `other-host-query-flood`, 28 queries of another host failed. Multiplying the rank by the host's queries in progress left 2, because the estimated cost ranks first.
  Now one bit of the rank puts the cheap queries of hosts with 16 in progress into a flow of their own. None fails, and their p99 fell from 2,027 to 45 ms.

With the hedges bounded, the stress script passed three times in a row at load averages of 66 to 90, with longest acknowledgements of 1.53, 1.81 and 1.74 s. Refusing excess queries from 64 waiters on (2.2, 1.3 s) and short time
slices for insert workers (1.6 s) did not differ from the plain version (1.4, 1.9 s) in the shortened flood, and were not kept. The main job has not run with this mechanism, except as the `floor` scenario, which failed no query.

### With TLS

**The same flood over TLS still misses 2.5 s.** Its client opens a connection for each query that is due while its others are in their handshakes, and those run at the inserts' priority: 0.8 to 0.9 of the two cores in the first second.
A host counts as a flood only once 64 of its connections have sent a query. One run each, at load averages of 85 to 105, with the generators on shared cores, so differences under a factor of three mean little.

| Variant | Longest acknowledgement |
|---|--:|
| The product | 8.9 s |
| Without the `DeferredPoller`; the refusal after the headers; the closing of connections | 4.1; 10.1; 13.5 s |
| Excess queries refused from 32 waiters on; and without the `DeferredPoller` | 3.2; 13.8 s |
| Those two, with background handshakes for a host that counts as a flood | 11.8; 8.9 s |

So this ablation of the three mechanisms in the HTTP server decided nothing, and all stay. Next, on a quiet machine: repeat it, and give the background priority to the handshakes of any host with over 64 unfinished ones.

### Three more attempts

`0a2a5c88` has their switches. The flood lasted 8 s. Each cell is the longest acknowledgement of one run, with the share of the CPU time that the hypervisor took. No quiet period was long enough for one series.

| Variant | 50,000 lines/s | 100,000 lines/s | 20,000 lines/s and 3,000 queries a second |
|---|--:|--:|--:|
| The product | 15.2 s (41%) | 13.1 s (20%), 25.5 s (30%), 51.0 s (38%) | 34.9 s (55%), 31.4 s (50%) |
| Background priority for the handshakes of a host with over 64 new connections | 6.6 s (2%) | | |
| Queries refused at once from 64 unfinished handshakes on | | | 28.2 s (53%), 27.1 s (54%) |
| That, and also after a backlog of the `DeferredPoller` from 64 connections on, instead of 1,024 | **2.2 s** (5%) | 32.2 s (46%) | 15.2 s (54%), 17.7 s (51%) |
| The second and the fourth together | | 31.7 s (41%) | |

- **A lower priority moves the wait.** Handshakes queued for longer, so 17,751 new connections were closed, against 403 with early refusals. An insert that needs a new connection cannot be told from the flood, and waits with it.
- **Early refusals are the lead, but were not kept.** They help because the client then reuses its connections. But a refusal marks the host as flooding, and a few hundred closed-loop clients that repeat at once would keep the poller's backlog,
  and so their own refusals, for good. That follows from the code and was not run. A dashboard's burst of 200 queries could get 503 too. The rule needs to rest on arrivals of new connections, as the hosts' shares do.
- On the starved host, the longest waits came after the flood had ended, with goodput near zero for 10 s. That was not traced.

The 4.6 s while 800 senders connected to a cold cluster were not reproduced here. [A gateway with a slow link](machine-health.md#a-gateway-with-a-slow-link) may explain them.
