# A rebuilt writer asked for all batch keys in one reply

**Found by** the developers (models), in the run of [main-job.md](../main-job.md).

**Symptom.** While a destroyed machine was rebuilt, both peers of its shards went silent, and acknowledgements took 19.7 s.

**Cause.** `Deduplicator::collect_keys` requested the whole deduplication window in one call on the interactive connection. The peer
encoded an hour of keys on its event loop. After 3 s the caller asked the other peer, then discarded everything and repeated,
while the abandoned handlers kept running. A window above the largest frame could never be loaded.

**Fix.** A request carries `max_key_count` (65,536), and the reply names its last block. The index advances after each page, so a failure
keeps the earlier ones. Ranges of over 64 blocks use the bulk connection, and a timeout cancels the handler. The read of a
merged part starts at the page's first block and ends at its limit. Local parts are read in the same pages.

**Rejected.** Ranges of a fixed number of blocks need no new field. But only the holder knows how many keys a block has, and a merged
part can span days of blocks whose keys have expired.

**Cost.** One round trip for each page. A peer of an earlier release ignores the limit and answers in one reply, as before.

**Tests.** `KeyLoading.WindowMayTakeLongerThanOneCall` and `KeyLoading.FailureKeepsTheLoadedKeys` both failed before the fix.

**On real processes.** Three nodes on one shared 32-vCPU host took 28.35 million one-line batches into one shard, with
`--part-interval 100ms`. That is more keys than a message of 256 MiB holds. The writer was then killed and restarted with an empty disk,
under 1,000 inserts a second. It loaded its keys in 19.4 s, the slowest acknowledgement took 302 ms, and no line was lost or duplicated.
With 21.06 million keys the figures were 11.2 s and 359 ms. Each was run once, on `79fdbd2`, and neither on the old code.
