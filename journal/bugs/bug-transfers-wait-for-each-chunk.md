# A rebuild between sites ran far below its bandwidth

**Found by** reading the code, after the send budget had been [freed of the inserts](bug-inserts-use-up-the-send-budget.md).

**How it showed.** In the simulator, with a round trip of 30 ms and the defaults' ratio of chunk size to bandwidth, the clone of one part ran at 31% of its sender's budget. It now runs at 99%.

**Cause.** A transfer requested a chunk of 1 MiB, waited for it, wrote it, and only then requested the next. The copy of a merge result had the same limit.

**Fix.** `ChunkReader` requests up to eight chunks ahead, within the node's existing 16 permits, so memory is unchanged. The window grows by one with each chunk that arrives within
200 ms, and otherwise falls to one: on a slow link, a queue of chunks would exceed their timeout of 4 s, and be sent again. A paced copy does not read ahead, because it would hold
permits while it sleeps.

**Tests.** `MergeThroughput.RebuildOfOnePartRunsAtTheSendBudgetBetweenSites`, and `SlowLinkCarriesOneChunkAtATime` for the window.
