# A selector misses a line of a partly stored batch

**Found by** reading, during the fixes in [bug-alias-routing.md](bug-alias-routing.md). **It is open: a fix worked, and was undone for its cost.**

**How it shows.** An insert fails while the shard of a line's `service_name` field is down. Until its retry, `{}` returns the line, and the selector of that field does not.

**Cause.** The line and the alias row that leads a selector to it are pieces of one delivery, which is not atomic.

**Attempt.** The gateway first delivered the alias rows that lead to another group, under a key of their own, and remembered them for a sixteenth of the retention
(`ebadffc5`). The test passed. An independent tester (a model) found two regressions in ordinary use:

| Regression | Second attempt (`f1951671`) |
|---|---|
| The request held its credit during the first commit, so a shard that was down made the gateway refuse other services | Fixed: the first delivery returned the credit |
| 300 new pairs of names at 100 batches a second raised the acknowledgement p99 from 0.7 to 1.7 s | 0.62 s, with early seals for the rows. But a cluster earns only 15 of those a second, after a burst of 600. |

So every gateway's start in a large cluster, or values that keep changing, would still have taken acknowledgements to two part intervals, against the promised 1.2 s. That
affects acknowledged batches without any fault, and the bug only unacknowledged lines.

**Not built.** Unlimited early seals would multiply the parts under overload. Ordering the batch's own pieces fails if two hold each other's alias row. Delivering the rows
after a failure, or waiting for them only briefly, leaves the gap if the gateway or the writer dies. A selector that asks every shard fails whenever any shard is down.

**Test.** `test_selector_finds_every_stored_line_of_an_unacknowledged_batch` is expected to fail. It replaces `LineOfAPartlyStoredBatchIsFound`, which wrote the state to the
shards itself, so that no fix in the gateway could have made it pass.
