# A retry after the deduplication window is stored twice

`insert --retry-timeout 24h` loses a response, and reaches the cluster again only after the batch's key has left the window. **It is not fixed.**

**Why.** The window is an hour and 3,600 blocks, so the shard has taken other inserts all that time. It then has no record that tells a stored batch from one that never
arrived. Its rows cannot tell either, because equal lines may be distinct events. So the client must risk either a duplicate or a loss, unless keys are kept as long as lines.

**Attempt.** A `--retry-timeout` below the window is a client that stops resending in time. With a window of 5 s, a pipe of 200 lines was cut off for 13 s or more while the shard took other inserts. One run each:

| The cut first drops | Stops after 4 s | Keeps resending |
|---|---|---|
| A request | 18 lines stored; exit code 3 | 200 lines, each once |
| A response | 21 lines stored; exit code 3 | 200 lines, one of them twice |

**So it was rejected.** Ending the retries an hour after an unknown outcome loses the batch in the usual case, in which a partition dropped the request, and it
ends the pipe of a running application. It would do so even after an outage of the whole cluster, which adds no block and so keeps every key.

**Test.** `test_retry_after_the_deduplication_window_is_stored_once` is expected to fail.
