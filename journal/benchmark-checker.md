# Checking every answer at two million lines a second

## Problem

A throughput figure counts only if no line was lost or duplicated and no answer was stale. An hour at the floor load is
7.2 billion lines, so the generator cannot keep them, and the design target needs several generators that do not talk
to each other.

## What an answer is compared with

| Option | Verdict |
|---|---|
| Keep every line's hash | 16 B per line is 115 GB an hour. Rejected without building it. |
| Make each line a function of its service and timestamp, and regenerate it | No memory, but lines that share a microsecond would be identical (9% of the busiest service's), and replayed input could not be checked at all. Rejected. |
| The newest 100 acknowledged lines, plus a rotating Bloom filter of sent lines | Cannot tell a duplicate from a line that was sent twice, and misses some altered lines. Rejected. |
| Counts per service and minute, plus each service's lines above a rising floor | **Chosen.** Exact multiplicities, the same code for generated and replayed lines. 260 MB resident after 20M lines. |

The recent lines carry only a batch id. Whether a line was required is decided when the answer arrives, from the batch's
acknowledgement time, so starting a query needs no snapshot and cannot be delayed by one.

Several generators divide the services, not the lines. A label that names the generator would also give exact bounds,
but every query would then need a filter that real queries lack, and that defeats counting from metadata.

## A frozen gateway or a live one that is failing over

A client timeout of 1.5 s and a limit of 2.5 s contradict each other if the client leaves every slow gateway: it would
abandon requests that are about to succeed, and all slow requests would be excused as "own gateway froze". Constant
health checks would settle it, but 180 nodes probed ten times a second from each thread add server CPU to the figure
being measured. So a probe is sent only when a request is about to time out, and is shared by the requests that wait for
the same gateway. Requests to failed gateways are excused only when the run announces faults.

## The generator's own cost

2M lines/s from 4,000 agents to an nginx that discards the body, on a shared 32-vCPU VM; single runs.

| Version | CPU per line | Generator lag p99 |
|---|---|---|
| First: three threads, one prefetch per line; with 500 queries/s | 1.6 µs | 5,070 ms |
| Six threads, huge pages, services drawn first, ledger prefetched in two levels; no queries | 1.4 µs | 9 ms |

The changes were measured only together. Writing the text alone takes 0.52 µs, against 0.98 µs for the reference
generator. The first guess of 200 MB/s per thread was wrong by a factor of two, and showed up as seconds of insert
latency, which is why the report lists `generator_lag` by itself.

Against a real cluster the lag came back, at 106 ms, and we first blamed the busy machine. It stayed when the machine was
quiet: a second's 4,000 acknowledgements arrive together, and counting their lines delayed both the next batches and the
reading of the other responses. Letting each count take turns with the sockets brought it to 12 ms, and the measured
acknowledgement p99 from 1,315 to 1,260 ms (one run each, the second without a merge in it).

The first overloaded run ended the generator with "too many open files", because retries left each sender with an idle
connection to every node. Senders now share a client away from their home gateway, and pending requests are capped.
