# Concurrent copies of merge results timed out on a slow link

**Found by** an independent tester (a model), before the release of [concurrent merges](../merge-throughput.md).

**How it showed.** One shard had a backlog of 12 results of up to 16 MB, on links of 25 Mbit/s of which inserts took 7. The nodes sent 492 MB of results and received 100 MB. 49 merges failed,
481 inserts were refused, and acknowledgements took up to 7.7 s. With serial merges nothing failed, and they took 2.1 s.

**Cause.** A lane started up to eight merges while their results waited for copies. It then counted as full, so both helpers started eight more. Each copy queued a chunk of 2 MiB for each
peer. The link's queue outlasted a chunk's timeout of 4 s, and late chunks were requested again.

**Fix.** A lane copies one result at a time, or several that together fit in one chunk. It starts no merge while a result waits for its turn, so a slow link has one result in transit and the next ready.
It asks for help only if a merge waits for a core and no result waits for its turn. Chunks have 1 MiB again.

| Option | Verdict |
|---|---|
| Start no merge while two results wait for a copy | Not built. Eight merges can start before the first ends, and their copies would still run together. |
| One copy at a time, whatever its size | Not built. Each small result would wait a round trip for the previous one. |
| Keep chunks of 2 MiB | By calculation, one copy to two peers then needs 8.4 Mbit/s to meet the timeout, instead of 4.2. |
| Remove the read-ahead | Not needed. It grows only after a chunk of under 200 ms, and ends at the first slower one. |

**Cost.** The [wake-ups](../node-wake-ups.md) that the larger chunks saved are back; their CPU time was not measured. As with serial merges, the copies of different shards and lanes still share a link without a common bound below 16 chunks for each receiver.

**Test.** `MergeThroughput.BacklogOnSlowLinkIsCopiedWithoutChunkTimeouts`. The tester's script passed twice, without a refusal, and with acknowledgements within 2.4 and 1.9 s. Serial merges, beside the second run, had 1.7 s.
`CopyThatMakesProgressOutlastsItsTimeout` now sets a chunk size of 400 bytes instead of 200, which the sender had doubled, so its workload is the same.

**What remains.** One merge failed in the first run and four in the second, against none with serial merges. In each run the first failure came when neither peer replied in time on the full link. The next
replica then merged too, and about a quarter more bytes were sent. Probably the results that wait for their turn fail together during such a verdict; that was not confirmed.
