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
| Backoff, and one blocked linearizable read per member | one round trip | 3 requests per node | **Chosen** |

etcd holds a linearizable read until its member has a leader, and fails it with "leader changed" at the moment a new one
is known. That makes it a long poll for the end of an election. On a slow store the same read succeeds in the same term,
and nothing is resent. If a later etcd changes the message, the term in the next response still reveals the election.

The first resend waits for the mean latency plus four deviations, as in TCP, and at least 100 ms. All copies stay open
and the first answer wins, so a slow member still produces a latency sample. At most four write requests per node are in
flight; further transactions wait and share the next one.

## Measured

`store_benchmark URLS 12 60 0 5` against three supervised members on one shared 32-vCPU VM, with the leader hit halfway.
The longest append, from the time it was due:

| Fault | Three runs (ms) |
|---|---|
| SIGKILL | 959, 549, 851 |
| SIGSTOP | 559, 703, 637 |

On virtual time (`etcd_resend_test.cpp`), a write completes within 10 ms of the election's end with at most six copies,
and 50 writes to a store that suddenly takes 600 ms need at most 60 requests.

## Rules for sharing a request

- etcd evaluates the comparisons of all nested transactions before it applies any. Its own check only rejects two
  writes to one key, so "A tests y and writes x; B tests x and writes y" would apply both. A batch therefore excludes
  any transaction that touches a key which another one writes.
- A nested transaction may have 128 operations minus the number of its siblings.
- Any request with a nested transaction goes through the raft log, even if it only reads. Reads are therefore batched
  apart, as one flat list of ranges.
