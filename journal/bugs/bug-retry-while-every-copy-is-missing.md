# A retry was stored twice while every copy of its block was missing

**Found by** an independent tester (a model) of replication.

**How it showed.** The only part file was moved aside on three stopped nodes. A retry was acknowledged, one file returned, and
the line appeared twice.

**Cause.** When every replica said that it lacked a block, the writer left its keys out of the index, so that inserts could go on.

**Fix.** The writer first reads the keys from its damaged copy, where they have checksums of their own. If that fails, it refuses
inserts until a copy returns or the block is older than `--deduplication-time`. Two other designs were rejected by reasoning.
Removing the duplicates when the copy returns is impossible, because a part does not record which rows belong to which batch.
Refusing only batches whose timestamps overlap the lost part fails for lines that take their arrival time.

**Cost.** A shard that has lost every copy of a recent part's keys, and then changes its writer, refuses inserts for up to an hour.
Its reads fail anyway. `Counterexample.PartThatIsCorruptEverywhereDoesNotBlockInserts` demanded the opposite for files that were
cut to 10 bytes, and now flips a bit instead.

**Tests.** `StorageFailure.RetryIsRefusedWhileEveryCopyOfItsBlockIsMissing`, `DamagedCopyStillSuppliesItsKeys` and
`InsertsResumeWhenALostBlockLeavesTheRetryPeriod`.
