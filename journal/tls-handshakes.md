# TLS handshakes and the event loop

Since this entry, the handshake queue and its throttle became a class of the [scheduler](cpu-scheduler.md), clients can resume sessions,
and cheap key exchanges are preferred. [tls-records.md](tls-records.md) has the cost after the handshake.

## Problem

A secured cluster of three nodes acknowledged almost nothing when 4,000 shippers connected at once: 0 to 550 lines a
second of 2 million offered, in three runs, and 38,000 of 1 million. The event loop thread was saturated, 82% of it in
libcrypto. Liveness probes timed out, so the shippers dropped their connections and made new ones, without end.

The first guess was certificate chain building. A profile showed the key exchange instead. The test machine's OpenSSL
configuration prefers P-384, for which OpenSSL 3.0 has only generic code, and a handshake took 3.7 ms on the server and
4.6 ms on the client. One X25519 operation takes 0.04 ms there.

## Options

| Option | Verdict |
|---|---|
| Prefer X25519 in our own contexts | Not done. Which groups a machine prefers is its administrator's decision, and 60,000 connections would stall the loop at any price per handshake. |
| Session resumption | Not tried: it cannot help after a restart, which is when everyone connects. |
| **Run handshake steps on worker threads** | Chosen. Incoming HTTP connections have their own pool, at a lower priority, so they cannot delay a connection to a peer or to the store. |

With that change, 4,000 shippers at 1 million lines a second had all their lines acknowledged, and the backlog shrank
from the tenth second on. Acknowledgements took up to 7.4 s meanwhile (one run, load average 50 on 32 vCPUs).

## What TLS costs afterwards

`cluster up --shards 60` with and without `--secure`, alternately, and `wintrail-bench run --rate 1e6 --senders 200
--duration 12s`, on a shared 32-vCPU VM with a load average of 30 to 50. Lines per server CPU-second, from the fifth
second on:

| | Three runs |
|---|---|
| Plain | 659,000, 624,000, 634,000 |
| TLS on every link | 478,000, 465,000, 446,000 |

TLS costs about 28% of the lines per CPU-second. That was not broken down further.

## A queue that starved

Under TSan an insert on a new connection once had no answer for 10 s. That was not reproduced. But with 300 scanning
clients on one core, 515 insert attempts lost their connections without a response, and under a query flood the accept queue
grew to 10 s. The queue had four faults. They were fixed together with the query throttle, whose journal entry
(`query-overload.md`) has the runs; no gain can be assigned to one of them.

| Fault | Change |
|---|---|
| Every step ran at nice 4, below the query threads | One step at a time runs at the normal priority, and query threads are below all of them |
| A client that had given up still got its key exchange | A hello on a closed socket is dropped, on peer connections too |
| A handshake's second step waited behind the whole queue again | Only first steps queue |
| In the order of arrival, everyone waits for the whole backlog | Client hosts take turns, and each host alternates between its oldest and newest connection |

Newest first alone would starve the oldest. Closing connections after a second in the queue was not built: it would turn
the restart of a node with thousands of shippers into rounds of retries.

The steps also pass through a `Throttle`, because a priority does not protect the other nodes of a machine. Its minimum of
0.02 cores is about six handshakes a second here.
