# Admission and failover at the gateway

Hedged writes and the limits on decoding have changed since; see [byte-credits.md](byte-credits.md) and [machine-health.md](machine-health.md).

## Problem

Memory must be bounded and shared fairly between services, but a request's services are unknown until it is inflated and
parsed, and those are the expensive steps. The choices below come from worst-case arithmetic and from
`tests/unit/ingest/gateway_test.cpp`, not from timing.

## Admission

- One budget for bodies and rows together was rejected: bodies of unknown service could use up the room of quiet
  services. There are two halves. Rows are charged to the service with most of the piece's bytes, found by a weighted
  majority vote, which needs no table.
- Bodies are shared by the `service` parameter and the power of two of their size. Guessing the service from the first
  line was rejected, because it needs a partial inflate and a parser for each protocol. Bodies up to 256 KiB are decoded on
  the event loop, for at most a quarter of its time, and then never queue.
- The first version charged eight times the compressed size and let every core decode. On 32 cores, 64 KB gzip bombs could
  have held 2 GiB while charged 16 MiB. Bodies are now charged by their declared size, and four decode at once, which
  bounds those that lie.
- A body stays charged after its client disconnects, until the worker is done with it.
- The output buffer is allocated at the limit and left uninitialised. One library call then enforces the limit, and only
  the pages that were filled use memory.
- Rows have their own limit. A 1 MB OTLP resource with a million empty records is a 3 MB body and a terabyte of rows.

## Failover

One coroutine and one timer drive all pieces of a batch. A task group for each piece would add a deque, a signal and a
timer to each of 40,000 pieces a second.

After a final refusal the gateway starts no attempt but waits for the active ones, because only their answers can turn
`unknown` into `refused`. An overloaded refusal of a hedge is not final while the first attempt is still active.

Marking every second attempt as resent was wrong: a starting replica refuses at once, so its neighbour would have sealed
ten parts a second. Only a piece that has waited 150 ms is marked, and a refusing replica is skipped for a second.
