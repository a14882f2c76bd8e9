# Queries that saturate the event loops

## Problem

At 20 million lines a second on 400 nodes, 1,000 queries a second from cold caches cut insert goodput to about 1%
(`large-clusters.md`). A saturated gateway already ran at most 64 queries, 4 of them over several shard groups. But those
limits are per gateway: 400 gateways with 4 queries over 600 shards are 960,000 shard requests. And one refusing shard
fails a query, which wastes the work of all the others.

A small version reproduces the first part: 12 nodes and 120 shards on 3 cores at 200,000 lines a second, with 2,000
queries a second from the twelfth second on, 14% of them over all shards.

```sh
tools/compare/measure_overload.py --cores 3 --nodes 12 --shards 120 --overload-duration 5 --rate 200000 --senders 300 \
    --query-rate 2000 --query-delay 12s --query-mix 45 15 18 8 7 7
```

## Options

| Option | Verdict |
|---|---|
| Lower limits on running queries | Rejected by arithmetic: one wide query for each gateway is still 240,000 requests. |
| A rate limit that follows saturation at all times | Rejected: a reconnecting fleet saturates a loop for a moment, and queries must not fail while a machine dies. |
| **A rate limit on shard requests that starts at the first refusal** | Chosen. It changes nothing until a query would have failed anyway. It halves four times a second under saturation, and otherwise doubles in two seconds. |

## Result

Three alternating pairs, on a busy 32-vCPU host where the cluster had a higher scheduling priority. Without that priority
it got only two of its three cores, and the two versions did not differ.

| | Without the throttle | With it |
|---|---|---|
| Answered queries of about 46,000 | 2,311, 1,343, 1,342 | 5,495, 3,450, 7,765 |
| Acknowledgement p99 | 16.9, 20.3, 17.6 s | 7.3, 9.6, 4.8 s |
| Inserts are back at the offered rate | Once the queries stop | After 5 to 10 s |

The first seconds still hurt, because a gateway admits 256 wide queries before it notices saturation. The large cluster
was not run again, and its collapse was also kept going by clients that opened 59,000 TLS connections a second, which this
does not address.
