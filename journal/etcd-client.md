# Resending to etcd without a retry storm

## Problem

An acknowledgement may take 2.5 s when etcd's leader dies, and 1 s of that is the part interval. A write that a follower
has forwarded to a dead leader is never answered, even after the election, so the client must send it again, and soon
after the election ends (0.5 to 1 s). But the client cannot tell this from a store that is only slow, where every resend
adds a raft entry to the queue that it is waiting in.

## Options

| Option | Stall after an election | Cost | |
|---|---|---|---|
| Resend every 100 ms | up to 100 ms | A store that takes 600 ms gets every write six times. | Rejected by arithmetic |
| Exponential backoff from 100 ms | Resends fall at 0.1, 0.3, 0.7 and 1.5 s, so an election of 0.75 s costs 1.5 s | small | Rejected by arithmetic |
| Backoff, and poll each member's status for a new term | the poll interval | 400 nodes x 3 members x 10/s = 12,000 requests a second, during the election | Rejected by arithmetic |
| Backoff, and one blocked linearizable read per member | one round trip | 3 requests per node | Chosen first; it [prevented elections](#resends-prevented-the-election) at 180 nodes |
| **No resend until a blocked read shows a working member** | two round trips | 1 or 2 requests per node | **Chosen** |

etcd holds a linearizable read until its member has a leader, and fails it with "leader changed" at the moment a new one
is known. That makes it a long poll for the end of an election. If a later etcd changes the message, the term in the next response still reveals the election.

A request is overdue after the mean latency plus four deviations, as in TCP, and at least 100 ms (500 ms for a read). All copies stay open
and the first answer wins, so a slow member still produces a latency sample. At most four write requests per node are in
flight; further transactions wait and share the next one.

## Measured with twelve nodes, on the first design

`store_benchmark URLS 12 60 0 5` against three supervised members on one shared 32-vCPU VM, with the leader hit halfway.
The longest append, from the time it was due:

| Fault | Three runs (ms) |
|---|---|
| SIGKILL | 959, 549, 851 |
| SIGSTOP | 559, 703, 637 |

On virtual time (`etcd_resend_test.cpp`), a write completes within 10 ms of the election's end with two copies (at most six in the first design),
and 50 writes to a store that suddenly takes 600 ms need at most 60 requests.

## Resends prevented the election

On the floor, the leader's power cut during a rebuild stalled inserts for 18 s through three elections. That run's logs
were not kept, so the cause comes from a reproduction: 180 nodes with TLS and 60 busy shards on one host, at 10,000
lines/s, with each etcd member pinned to a core that it shares with two spinning processes. The leader is frozen for 6 s.
No rebuild, disk or packet loss is involved, and the first trial stalled for 14.9 s.

The members' logs showed a pre-vote that was handled 0.3 s after it was sent, and later ones after 1.0, 1.7 and 2.4 s, so
every round expired before its answer came. Go has no priorities: a raft message waits behind every runnable client
request and handshake. And we supplied those at exactly that time:

- Each poll and append went to both survivors within 300 ms, and again at 0.7 and 1.5 s. A node without a quorum polled
  again after 200 ms. Polls are three quarters of all requests.
- A member holds such requests for up to 6 s, so the next ones needed new connections.
- A node connected to a follower only once, at its start. In the worst trial one survivor gained 729 connections. A member
  that has restarted is in that state, and on the floor one had lost its power earlier in the run.
- The new leader then got three status requests from every node within a second, beside the backlog.

| Hypothesis | Result |
|---|---|
| Retries and handshakes starve raft | Confirmed, as above |
| Coordinators are short of CPU beside nodes | A condition, not the cause: the same members elect in 0.4 s when left alone |
| The rebuild, or a slow disk | Not needed for the stall |
| Watches are created again | We use none |
| Pre-vote | It works, but doubles the round trips that must fit the timeout |

Now a failed or overdue request stalls the node's whole client. It sends one probe to a member, another 200 ms later (500
ms if only reads wait), and nothing else until one is answered. Every node also asks each member for its status every 45
to 50 s, which restores connections, and within 5 s of an election instead of 1 s. These were measured together.

| Client, election timeout | Longest acknowledgement of each trial | Refusals |
|---|---|---|
| Resends, 500 ms | 14.9, 5.4, 2.2, 3.7 s | 15,890 |
| Probes, 500 ms | 1.61 to 1.89 s in 8 trials, median 1.77 s | 0 |
| Probes, 300 ms | 1.26 to 1.90 s in 16 trials, median 1.53 s | 1 |

The one refusal came from one of four nodes whose poll took over 1.8 s while the new leader, on a third of a core, worked
off the backlog.

## The election timeout

With 2 ms of delay and 1% loss, 2 of 193 elections at 500 ms took over the 1.4 s that an acknowledgement can spare, and 0
of 218 at 300 ms with 30 ms heartbeats. We took 300 ms and kept the 50 ms heartbeat, which costs no more CPU. The risk was
spurious elections: there was none in the 16 trials above, nor in five minutes on ten machines that were half busy. It
shows when etcd has almost no CPU. While 180 nodes made their first handshakes on five cores, and etcd had the share of one
of them, the store took about 95 s to settle, against about 75 s at 500 ms.

## Why queries failed meanwhile

A query needs one complete replica and either a peer or the store to vouch for its position. A rebuilding peer can vouch
once it follows the log, which `RebuildingPeerProvesFreshnessWithoutTheStoreOrTheThirdReplica` now tests. So an election
fails a query only in a shard that has one replica on the dead machine, and another that has no log yet (it needs the store
to accept a checkpoint) or does not answer, and only after 4 s of retries. Failing is then what P7 demands. Whether the 106
failures were of that kind, or refusals of a single cold replica, cannot be told without the logs.

## Rules for sharing a request

- etcd evaluates the comparisons of all nested transactions before it applies any. Its own check only rejects two
  writes to one key, so "A tests y and writes x; B tests x and writes y" would apply both. A batch therefore excludes
  any transaction that touches a key which another one writes.
- A nested transaction may have 128 operations minus the number of its siblings.
- Any request with a nested transaction goes through the raft log, even if it only reads. Reads are therefore batched
  apart, as one flat list of ranges.
