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
| And credits shared between client hosts (`8ec56c7`) | REAL | 5.3 and 2.7 s |

- **Ordering the starts was not enough.** A query that waits a second for its refusal holds a connection, so its client opens another.
- **Wrong guess: that quick refusals would suffice.** Gateways refused 2,700 of 3,300 queries a second, and still spent 260 µs of the loop on
  each. The handlers of inserts stayed at 1.03 s. Inserts waited outside them: a body needs several turns, each turn served thousands of query
  sockets, and a sender whose acknowledgement was late found the listen queue full (23,823 overflows).
- **A bounded slice alone left the listen queue full.** A handshake from a third address took 2.2 s, which is two retransmissions of its SYN.
  With 64 accepts a turn, the kernel's queue of 4,096 never emptied.
- **What remains locally is the onset.** Until the first refusal, the flood's host looks like a restarted proxy, and gets up to 4,096
  handshakes. After those seconds, the longest acknowledgement of each second was 1.0 to 1.6 s.

## Choices

| Question | Decision |
|---|---|
| What bounds queries? | Shard requests in flight, which covers the loop and the link alike. A share of the loop's time would not cover results on the link. |
| Expensive queries would hold all credits | A credit returns after 50 ms, so at least 5,120 requests a second start. Replicas queue the rest by cost. |
| Who goes first? | The tenant, and then the host and shape, that holds the fewest credits. Taking turns would give a cheap shape one start for each query of 60 shards. |
| Which sockets are deferred? | By host, because a new connection has sent nothing. Deferring every query would put cheap ones of other hosts behind the flood. |
| Handshakes at a lower thread priority | Not built. The loop waits for a running handshake when it closes the connection, and shares OpenSSL's locks with it. |

Not covered: new connections for inserts from the flood's own address, and a flood from hundreds of hosts with under 64 connections each,
which only the credits limit. Cheap queries from the flood's address share its socket backlog.
