# Ingest quotas

## Problem

Fair queues share an overloaded cluster between tenants, but below overload one tenant could fill every disk. A quota must hold across the cluster when all traffic reaches one gateway, when it is spread over all, and while nodes or the store fail.

## Options

Only the last was built.

| Option | Verdict |
|---|---|
| The rate divided by the number of gateways | Wrong by that factor for a tenant with one long-lived connection. |
| Shares that follow each gateway's recent demand | Lags by a period whenever traffic moves, and a request larger than a share needs a further rule. |
| A counter in the store | A write for each lease, and no quota without the store. |
| One call to an owner for each request | Exact, but a round trip and a message for every insert. |
| **A token bucket at an owner, from which gateways lease** | Chosen. At 90% of the quota in 1 kB requests on 8 nodes, under a tenth of the requests make a call, and none is refused (`ingest_quotas_test.cpp`). |

The owner is the first responsive storage node by rendezvous hash, so there is no election and no state. A new owner starts with a full bucket, which is the price: one second's bytes for each change. Gateways remember
until when the bucket is in debt, which both carries a debt over to the next owner and lets them refuse before decoding.

A request passes whenever the bucket is out of debt, whatever its size. Requiring the tokens first would refuse a request larger than the bucket forever, and starve large requests beside small ones.

## Retries

The size is known only after decompression, so the charge follows the decoding, and precedes the batch's key. A keyless batch that was partly stored keeps its key for only a minute, so a run of 429s could have made its retry store lines twice.
A gateway therefore remembers the batches that it has charged and not acknowledged, and lets their retries pass. Exempting every request with `Wintrail-Retry-Age` would have let any client evade its quota.

`Retry-After` is at most 30 s, so that a raised quota takes effect. A 429 before the body is read would save the link, but closes the connection, and clients then see a reset instead of the status.
