# Byte credits

## Problem

An admission window, a congestion monitor, transfer grants, an upload pacer and delayed refusals each answered one symptom,
and fed each other: see [overload.md](overload.md) and [transfer-grants.md](transfer-grants.md). The window took any late piece
for congestion, so a slow store throttled everyone. One storm still broke P9, at 10 to 14 s.

## Design

[architecture.md](../docs/architecture.md#byte-credits) has the three stages. Two choices matter:

- Credit is held until the writer has the rows, not until the acknowledgement. The seal and the store are then outside the loop.
- The writer reads large pieces instead of granting them. It sets the pace chunk by chunk, so no grant needs a lifetime.

The first version landed in one commit, and its stages were not measured one by one. With it, the slowest batch of another
service beside 28 MB requests took 2.4 s, and 2.2 s in a later run. Simulated figures below are from `wintrail-load-simulator`.

## A delay that is not a queue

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
9.8 s. With 16 turns for the mix it is 2.3 s. Turns by bytes would be more exact, and were not built.

At `--scale 8`, with [more flushes on busy links](node-messages.md), seeds 1 to 3 give 2.3, 1.9 and **3.0 s**, so the limit
of 2.5 s does not always hold. The busy service gets 2.75M of its 3M
lines/s. With 15 gateways instead of 30, their
links cannot carry the burst, and the maximum was 19 s.

## Retries after an outage

A shard with one replica for 1.2 s spent the retry budget, and its pieces then trickled out for another 3 s. A refused piece is
now free once its shard has acknowledged something. Refunding successful retries was the alternative; it ramps up too slowly.

## Open

`overload_gateway` has refused one 200 kB request of another service, of 14 and of 21, in two runs on a busy host. It passed before uploads
could be refused ahead of their body. The suspect is a body of one step whose connection carries the storm's service: refusing it early saves
nothing, since it has arrived. That was not tried.
