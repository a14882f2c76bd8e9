# A part from a fast clock was not tiered

**Found by** an independent tester (a model), on real processes.

**How it showed.** A writer whose clock was 40 days ahead stored a part. It stayed on all disks, and the status showed no backlog.

**Cause.** `UploadPolicy::is_due` trusted the part's insert time.

**Fix.** A part is also due once its [measured age](../wall-clocks.md) has passed `--after`. An early upload loses nothing, so either clock suffices.
Correcting the insert time was rejected, because [that has lost lines](bug-fast-clock-delays-expiry.md). It costs one binary search for each round.

**Test.** `WrongClocks.PartFromAFastClockIsTiered`.
