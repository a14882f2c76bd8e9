# etcd's CPU

## Problem

The goal for the whole cluster is two cores at 60 shards, which append about 65 times a second. Three etcd members with
their default runtime settings took 0.73 cores for that.

## Method

`store_benchmark URLS NODES SHARDS MAX_DELAY 10` against three etcd 3.4.23 members on loopback, on a shared 32-vCPU VM.
Each node also polls once a second. Figures are cores for all three members, lowest to highest of three runs, with
several configurations running side by side. An idle store takes 0.07.

## Settings, at 3 nodes and 60 shards without batching

| Change | Before | After | |
|---|---|---|---|
| `GOMAXPROCS` 32 to 2 | 0.73-0.76 | 0.62-0.65 | |
| `GOMAXPROCS` 32 to 1 | 0.73-0.76 | 0.50-0.53 | Kept |
| `GOGC` 100 to 400 | 0.50-0.53 | 0.50-0.54 | Dropped: no gain, and twice the memory |
| Backend commit every 1 s instead of 100 ms | 0.50-0.53 | 0.44-0.49 | Kept |
| Timer slack 50 us to 0.5 ms | 0.46-0.50 | 0.37-0.42 | |
| to 2 ms | 0.46-0.50 | 0.34-0.36 | |
| to 10 ms | 0.46-0.50 | 0.30-0.33 | 5 ms kept |

Garbage collection was the first guess, and wrong. A profile showed 58% of the time in the kernel, 12,000 context
switches per CPU-second, and more time in `nanosleep` (12%) than in `fdatasync` (10%). The sleeper is Go's monitor
thread, which polls every 20 us whenever the program has just woken up, and a raft member wakes up for every message.
Go has no setting for it, but `PR_SET_TIMERSLACK` survives `exec`, and stretches those sleeps. The median append stayed
at 5 to 6 ms. The price is that a goroutine can wait for up to two slacks behind a blocking system call.

Logging is at the error level and compaction runs once a minute. Neither was measured by itself.

A heartbeat every 100 ms instead of 50, with the same election timeout, took the three members of a 12-shard cluster from
0.064, 0.070 and 0.067 cores to 0.056, 0.058 and 0.053. That is 1.5% of the cluster, for half as many heartbeats before an
election, so it was dropped.

## Requests are what costs

| Load | Requests in 10 s | Cores | Median append |
|---|---|---|---|
| 3 nodes, no delay (default slack) | 700 | 0.43-0.49 | 4 ms |
| 3 nodes, appends wait 50 ms to share a request | 350 | 0.28-0.34 | 53 ms |
| 3 nodes, 100 ms | 250 | 0.24-0.27 | 79 ms |
| 3 nodes, no delay (2 ms slack) | 690 | 0.34-0.36 | 6 ms |
| 3 nodes, 50 ms | 365 | 0.23-0.25 | 54 ms |
| 180 nodes, no delay | 3,160 | 0.62-0.67 | 6 ms |

A write request costs about 3.5 ms over the three members, a further append inside it under 1 ms, and a read request
over 1 ms. So the callers decide: appends that are due together should be issued together, and polls should be rare.

## One thread does not scale

At 400 nodes and 600 shards:

| `GOMAXPROCS` | Cores | p50 (ms) | p99 (ms) |
|---|---|---|---|
| 1 | 1.4-2.0 | 25-34 | 91-602 |
| 2 | 2.1-2.2 | 6-8 | 26-33 |
| 4 | 2.6 | 4-6 | 18-317 |

With one thread the leader is saturated. `cluster init` and `cluster up` give etcd one more thread for each 200 shards.

## Back to the cost of release 0.1.0

The lease, the probes of the leader and the polls for alarms had taken an idle store from 33 to 62 ms/s. The figures here are for clusters of three
nodes side by side, with the supervisors, on a host with two to three runnable threads a core. Two equal clusters differ by up to 15%.

| A request, at 10 a second | CPU of three members, ms |
|---|---|
| `GET /version` | up to 0.4 |
| A linearizable read through the JSON gateway | 1.0 to 1.9 |
| The same through gRPC | 0.4 to 1.2 |
| A write, either way | 2.1 to 2.9 |

Raft's heartbeats are half of the idle cost: 0.1.0 took 26 to 32 ms/s with one a second, against 50 to 65.

| Change | Effect |
|---|---|
| A lease of 4 s, renewed each second | 2.3 writes and 4.7 reads a second fewer. A cold start takes 1 s more. Any holder answers a challenge, which keeps acquisitions within a second. |
| The marker is one swap, and its failure prompts the check for alarms | 2.7 requests a second fewer |
| One follower probes the leader, with `/version`, and only while appends flow | 5 requests a second fewer when idle |
| Heartbeats every 60 ms | 8 to 13% less |
| All of these | Idle 37.2 ms/s against 34.2 for 0.1.0; at 20,000 lines/s 54.8 against 43.8 |
| And a timer slack of 20 ms | **Idle 34.3; at 20,000 lines/s 47.6** (means of four samples) |
| Backend commits every 5 s | Dropped: no gain when idle, and at 400 nodes a p99 of 459 ms against 183, in one run |
| `GOGC=400` | Dropped: no gain when idle; at 400 nodes 7% less CPU on the leader for 2.4 times the memory, in one run |

**Under load the store still costs 9% more than in 0.1.0**, for the lease's one write and two reads, and for the probes. Not built:

- The three markers could renew the lease in turn, which would save about 4 ms/s. That needs a second key and staggered writers.
- At 400 nodes and 600 shards, the JSON gateway and its inner gRPC client are half of the leader's profile, and garbage collection 7%. A gRPC client
  would remove that half. It needs HTTP/2, and would replace the connection handling that the failover times depend on.

## Polls in slots

Each node polled at a random time of the second, so that the polls would not meet. But reads that meet share one round of raft messages, and one wake-up of each member. A node now draws one of ten slots of the wall clock.
A wrong clock only loses that gain. `store_benchmark URLS 180 60 0s 16 SLOTS`, without TLS, on a busy host:

| Slots | ms/s of three members: side by side; alone | Append p50; p99 alone, ms |
|--:|---|---|
| 100,000 | 225; 209 | 2.0; 10.0 |
| **10** | 168; 156 | 1.9; 12.7 |
| 4 | 163; discarded, because the benchmark missed a third of its appends | |

That is a quarter less. Fewer slots gain little more, and an append waits behind a slot's polls, which are 60 with 600 nodes. That size was not run.
