# Fetches wrote into `--reserved-disk`

**Found by** an independent tester (a model) as a lead, and confirmed by reading and by a unit test.

**Cause.** Each writer checked the free space only every 4 MiB, so four fetches could take a reserve of 16 MiB. A resumed fetch also copied its partial file without any check.

**Fix.** Between two checks a writer takes at most 1/256 of the space above the reserve, and the copy checks each MiB.

**Cost and limits.** More calls of `statvfs` with under 1 GiB free. Writes that run at the same moment can still pass the reserve by one buffer of 2 MiB each.

**Tests.** `ReservedSpace` in `tests/simulation/storage_failure_test.cpp`.
