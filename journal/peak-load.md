# 20 million lines a second, with queries

[scale-of-release-0.2.0.md](scale-of-release-0.2.0.md#20-million-lines-a-second) has the method and the figures.

## The first attempt

At `6f7e782`: 600 shards on 400 nodes, 50 gateways of 3 cores, the incident mix at full rate from the first second. Goodput fell to 2% and did not return.

- Refused bodies were read to their end at full speed, which filled the links. `3b56601` paces them.
- **The load was impossible, which we saw only later.** A generator writes all lines of its services, so that it can check its own answers. With a Zipf exponent of 1,
  the busiest service has 9% of the lines, so its generator and that generator's gateways had to carry over 1 GB/s on links of 210 MB/s.

The second attempt, at `3180e07`, therefore used an exponent of 0.7 and 320 B lines. 250 B lines have no request fields, so a quarter of the query mix would have been left out.
It held the rate for ten minutes. It cost about 240 core-hours, and was not repeated after the changes below.

## Misses

| Miss | Cause | Since then |
|---|---|---|
| Acknowledgements of up to 5.2 s, in the first 140 s | The store's leadership moved 11 times in two minutes among three healthy coordinators. The leader used 1.6 cores, so it always looked slower than an idle follower, and each taker backed off alone. | One follower monitors, and all back off together ([machine-health.md](machine-health.md)). Only unit tests cover that. |
| 17.6 s, when the rate rose from 5M to 20M in one step | One of those moves stalled appends for 1.9 s. About 100 requests then starved for credit at gateways that used 0.7 cores. | Two likely causes were changed ([byte-credits.md](byte-credits.md)). It was not reproduced. |
| Median 1.21 s and p99 1.5 s, for a limit of 1.2 s | A batch waits for the last of about 300 seals. That is 0.9 s of interval, up to 0.05 s of polling, 0.18 s for a flush that missed its seal, and the slowest commit of 0.1 to 0.3 s. This is an analysis, not a trace. | Nothing. An interval of 650 ms should meet the limit, for 38% more parts and appends. It was not tried. |
| Newest-N p99 of 121 ms, with a median of 25 ms | Three round trips take 8 ms. The machines were 55 to 70% busy, and a seal's acknowledgements held a gateway's event loop for 10 to 50 ms. | Acknowledgements are written a few at a time. |
| Queries of all services, p99 of up to 3.6 s | Each waits for the slowest of 600 shards on 100 machines, of which some lose a third of a core to other tenants. Their medians were 0.13 to 0.41 s. | Nothing |

## The store's roofline

The leader served 1,030 transactions a second, of which 590 were writes, with 490 fsyncs. That is 1.6 ms of CPU for each. In a local profile of 400 nodes, etcd's JSON gateway
took half of the leader's CPU and its garbage collector 7%. A gRPC client would therefore about double the shards that one store can serve. It was not built.
