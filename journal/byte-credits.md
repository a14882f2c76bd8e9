# Byte credits

## Problem

An admission window, a congestion monitor, transfer grants, an upload pacer and delayed refusals each answered one symptom,
and fed each other: see [overload.md](overload.md) and [transfer-grants.md](transfer-grants.md). The window took any late piece
for congestion, so a slow store throttled everyone. One storm still broke P9, at 10 to 14 s.

## Design

[architecture.md](../docs/internals/architecture.md#byte-credits) has the three stages. Two choices matter:

- Credit is held until the writer has the rows, not until the acknowledgement. The seal and the store are then outside the loop.
- The writer reads large pieces instead of granting them. It sets the pace chunk by chunk, so no grant needs a lifetime.

The first version landed in one commit, and its stages were not measured one by one. With it, the slowest batch of another
service beside 28 MB requests took 2.4 s, and 2.2 s in a later run. Simulated figures below are from `wintrail-load-simulator`.

## A delay that is not a queue

For uploads and the link's window, [the machine's byte rate](full-links.md) has replaced the estimates of this section.

On 180 nodes, queries starved the machines' network stacks. Round trips rose to hundreds of milliseconds on links that were not
full, and goodput fell to zero for two minutes. All three stages had taken the delay for their own queue: the link's window fell
to 128 KiB a round trip, push credit halved because offers were slow, and client credit shrank because transfers were. A batch
needs all of its ten pieces, so a few refused pieces fail most batches.

`slow-network` gives every machine a random delay of up to 250 ms. Goodput, relative to the offered load:

| Version | 125 kB batches | 2 MB | 5 MB |
|---|--:|--:|--:|
| Before | 0.21 | 0.04 | not run |
| Writers report their queueing apart from transit time, and each link guarantees its recent rate | 0.70 | 0.21 | not run |
| The gateway holds the guarantee, for each shard | 1.00 | 0.98 | 0.18 |
| One decision for a whole upload, and bytes that are not covered leave the bucket alone | 1.00 | 0.99 | 0.56 |

The first two rows of the first column used `--scale 2`, and the others `--scale 3`.

- A guarantee at the writer failed because handovers moved shards to standbys, whose recent rate was zero.
- Deciding for each 256 KiB step failed because one throttled step of twenty makes the upload late.
- Not built: shrinking the window as an experiment, and undoing it if the delay stays. Six nodes share a link, and each would find
  that its own shrinking changes nothing. A floor of the usual rate times the present round trip was rejected too, since it
  grows with the queue that it causes.
- Known weakness: a link that has run at over 80% without a queue gets a guarantee above its capacity.
- With 5 MB batches, clients time out after 5 s, and their retries exceed the guarantee.

## Refused bodies filled the link

A run at 20M lines/s offered each gateway about what its link carries, and goodput fell to 2% and stayed there. The first
guesses, cold TLS connections and too small a buffer, were wrong. A refused body was drained at full speed, outside the window, so
that its client could read the refusal. The window saw the full link, and throttled the admitted uploads.

`faults.py run upload-flood` offers three times the links' rate. Goodput relative to that rate, by 10 s, one run each; the gateways'
own replicas take about a quarter of it:

| Version | Goodput |
|---|---|
| Before | 0.47, 0.29, 0.08, 0.01, 0.02 |
| Draining takes credit; the first step too; started uploads go first in their flow; longer pauses before a refusal | 0.53, 0.42, 0.29, 0.30, 0.20 |
| No delay counts as external while uploads wait | 0.52, 0.39, 0.37, 0.32, 0.35 |
| No upload starts while a started one of its size waits | 0.60, 0.44, 0.49, 0.54, 0.46 |

In the second version, a burst of new connections kept the link late for a second. The window took that for an external delay,
grew to 16 MiB, and sustained the queue itself. What is still lost is mostly the 140 kB that each new connection sends before TCP
stops it.

The fix had two costs, which the storms found. Without any external delay, exports on a busy host slowed until one ran into its
time limit. And an upload that polled for its size class's credit never saw any, because queued bodies took it first, so the
refusal before the body hit innocent 1 MB batches (12.5 s). It now waits for the class for 0.5 s at most.

## Turns on a full link

Flows took equal turns, but an offer of mixed services is a few kilobytes and a storm's chunk is 128 KiB or more. Once a busy
service spread over all writers, ordinary offers were refused: the longest acknowledgement of `burst-and-storm --scale 4` was
9.8 s. With 16 turns for the mix it was 2.3 s.

At `--scale 8`, with [more flushes on busy links](node-messages.md), seeds 1 to 3 give 2.3, 1.9 and **3.0 s**, so the limit
of 2.5 s did not always hold. The busy service gets 2.75M of its 3M
lines/s. With 15 gateways instead of 30, their
links cannot carry the burst, and the maximum was 19 s.

## Retries after an outage

A shard with one replica for 1.2 s spent the retry budget, and its pieces then trickled out for another 3 s. A refused piece is
now free once its shard has acknowledged something. Refunding successful retries was the alternative; it ramps up too slowly.

## The scaled simulation hid misses

`--scale` divided the load and multiplied the costs, but no threshold in bytes. A gateway's traffic for a shard then fitted its initial credit, and few
services counted as busy. `--shrink` keeps each machine's load and the true costs instead. It also charges the link for refused bodies. It showed three faults.

**A storm beside narrow services.** Longest acknowledgement of the other services in `burst-and-storm --gateways 30`, at full size with groups of 2:

| Version | Longest | Failed attempts |
|---|--:|--:|
| Before, with `--scale 8` | 3.3 s | 0 |
| Before, unscaled | 20.1 s | 18,750 |
| Turns of equal bytes | 5.6 s | 366 |
| A piece counts as a busy service's only with a quarter of its batch; also a newer placement of busy services | 1.5 s | 0 |

Seed 3 gives 1.7 s with the final code. We suspected the storm's rows in shared parts, but with widening off the maximum was 1.3 s. The victims were pieces of 10 kB of the busiest *ordinary* services.
With narrow groups such a piece holds one service, so it was throttled as that service, and nearly every mixed batch has one.

Equal bytes also gave refused bodies eight times their former turn, and `upload-flood` fell to 39% of the link, below its limit. With one step a turn again it
gave 46%. That is one run each, so the cause is likely rather than shown.

**A guarantee that never grew.** A piece without credit but within the guarantee was pushed, and counted as throttled. So no offer earned credit, and the guarantee stopped
rising too. The guarantee now replaces credit only while the writer is congested. In `slow-network --shrink 3`, goodput rose from 0.85 and 0.66 to 0.99 and 0.96 in its two phases.
Acknowledgements there still take up to 11 s.

**Small refused bodies.** In `new-agents`, bodies of 125 kB fill the links of gateways that also write shards, before anything can pause them. Only holding the
client longer helps. Modeling the wait for discard credit changed nothing (0.87 to 0.86), because these bodies are refused after they were read. They now pay that
credit too, which gave 1.07 at a third of the size. **At full size it is 0.90, up from 0.70, and misses the limit of 1.** Clients that time out after 5 s
and reconnect still send 60% of the link's rate, whatever the gateway does. Gateways on machines of their own reached 1.9 without the change.

## Refused on a guess

`overload_gateway` refused 12 to 29% of another service's 200 kB requests, in three runs of three on a busy host. Its clients share connections, so the gateway
took the request for the storm's, whose share of the buffer was full. A body of one step is now decoded first, and ten runs of ten passed. The price is that a
storm of such bodies is refused at once after decoding, instead of after a pause.

## A few requests that starved

When a real cluster's load rose from 5M to 20M lines/s, the median recovered in 3 s, but about a hundred requests took up to 17.6 s at gateways that were not short of CPU.
We did not reproduce it. Two rules could do that, and both were changed: a mixed batch put its connection in the flow of a sampled service, whose credit may
suit fewer requests, and a flow served its newest request first even in a short backlog. Together they raised the goodput of `burst --shrink 3` from 1.67 to 2.23,
although the model of refused bodies changed in the same step.
