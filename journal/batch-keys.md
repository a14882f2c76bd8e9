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

## Choice

The body is the key if most lines have their own timestamp, and either one is finer than a millisecond or the body spans
two different times, one with a fraction. One process cannot produce the same two distinct milliseconds twice. A body
within a single millisecond is stored again, which is the known cost. These are arguments, not measurements; the client
tests confirm that the real JavaScript exporters' retries are recognised.

The key is taken after decompression, because a retry may be compressed differently, and before UTF-8 repair. The hash is
skipped when the key will be random.
