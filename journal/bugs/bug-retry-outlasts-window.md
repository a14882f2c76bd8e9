# A retry after the deduplication window is stored twice

`insert --retry-timeout 24h` loses a response, and reaches the cluster again only after the batch's key has left the window.

**Why.** The window is an hour and 3,600 blocks, so the shard has taken other inserts all that time. It then has no record that tells a stored batch from one that never
arrived. Its rows cannot tell either, because equal lines may be distinct events. So the client must risk either a duplicate or a loss, unless keys are kept as long as lines.

**Attempt.** A `--retry-timeout` below the window is a client that stops resending in time. With a window of 5 s, a pipe of 200 lines was cut off for 13 s or more while the shard took other inserts. One run each:

| The cut first drops | Stops after 4 s | Keeps resending |
|---|---|---|
| A request | 18 lines stored; exit code 3 | 200 lines, each once |
| A response | 21 lines stored; exit code 3 | 200 lines, one of them twice |

**So it was rejected.** Ending the retries an hour after an unknown outcome loses the batch in the usual case, in which a partition dropped the request, and it
ends the pipe of a running application. It would do so even after an outage of the whole cluster, which adds no block and so keeps every key.

**Fix.** The client sends the age of its first attempt that may have stored lines, and the shard decides, because only it knows what it has forgotten. It compares that age with the insert time of the oldest block in its
index, by two machines' clocks and with a margin of a sixteenth of the window. A shard that was down has forgotten nothing since, and stores the batch. Otherwise the answer is 409, and the client keeps the batch.
An age needs no agreement between the client's clock and the cluster's, which a timestamp would.

A former group is asked too, even after it has reported that its old keys are gone. It needs only the blocks before its fence, whose time it takes from their merged parts. That can refuse a batch that was first sent
soon after a routing change. [Renewal](../renewed-keys.md) keeps a client that never pauses from being refused.

**A trap.** A seal stores one of several pieces with the same key, and acknowledges all of them. Refusing only the piece with the age would have acknowledged its copy without rows, so a key's pieces are refused together.

**Random seeds.** `LateRetryClient` retries with its true age under a window of 8 s, whose margin is 0.5 s. At first 26 of 1,500 seeds stored a piece twice, because the age stood still while the retry waited
in the cluster. Once most waits counted, 3 of 4,000 did. In two of them the retry had waited for a paused gateway, and the third had network faults. No node measures that transit, so the check
excuses a batch that may have been in transit for longer than the margin, which is 225 s by default. The waits in the gateway's outbox, for the writer's buffer and for a former group's keys now count too.

One seed in 13,000 also crashed a writer. A duplicate's confirmation failed without waiting and reset the key index, which the check of another piece's age then read. The ages are now checked first.

**Tests.** `tests/simulation/long_retry_test.cpp` and `tests/cluster/test_late_retries.py`.
