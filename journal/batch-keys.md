# When a body is its own idempotency key

## Problem

No shipper sends an idempotency key, so retries can be recognised only by their content. But two equal bodies can also be
two real events, and treating the second as a retry loses acknowledged data. A duplicate is the lesser harm.

## Options

| Rule | Counterexample |
|---|---|
| Always hash the body | `echo started \| curl ...` twice. logrus, whose times are whole seconds, repeats lines often. |
| Every line has a sub-second timestamp | A loop logs "retrying" twice in one millisecond, and an unbatched shipper sends two equal requests. One unreadable line also costs a batch of 10,000 its protection. |
| Some timestamp is finer than a millisecond | pino, winston and the JavaScript OTel SDK write milliseconds, so they would never be protected. |
| Count the digits in the text | A coarse clock that is formatted with six zeros passes. |
| Most lines have a timestamp, and one is finer than a millisecond or two sub-second ones differ (0.1.0) | It assumed that one process cannot repeat two milliseconds, and forgot that there are several processes. Three instances of a scheduled job stored 2 of 6 lines. A stack trace that is sent frame by frame, and a millisecond clock multiplied by 0.001, were also merged. It missed retries of plain text, of documents with ids, and of traced records within one millisecond. |
| Add the sender's address or headers | A proxy makes senders equal, and a retry may come through another proxy. |

## Choice

The body is the key if every line has a document id, or it has ten distinct sub-second timestamps, sub-second times in
messages, or trace ids. The kinds are counted apart and a line counts once, because one event can carry many times. Ten
is a judgement, not a measurement. The known cost is that a small keyless batch whose response was lost is stored twice.

The key is taken after decompression, because a retry may be compressed differently, and before UTF-8 repair.

Timestamps settle most batches within their first rows, so text is searched only afterwards, if they did not. Usual NDJSON
costs the same as before. The worst case, whole-second timestamps and no other evidence, first took 28% more instructions to
decode. Each piece is now searched as one text before any row is decoded, which leaves 17%, or 7 to 10% of the time.

## Retries without evidence

A random key for each attempt stores one more copy in the healthy shards for each retry, for as long as another shard
refuses. A gateway now gives the key of an unacknowledged request to the next request with the same content. That is safe
even if the next request is a distinct event, because a key is acknowledged once: the real retry then draws a new one. It
needs the hash of every body, which used to be skipped for random keys. Sharing such keys between gateways was not built,
so the bound is one copy for each gateway.

## Keys across the upgrade

A key must imply the same pieces, or a piece that is taken for a duplicate could hold a line that was never stored. Lines
with `NaN` were text of the default service in format version 1, and now have their own service. So they are read only
at version 2, and a batch that has one gets another key there.
