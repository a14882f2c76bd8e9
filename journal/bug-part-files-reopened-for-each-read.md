# Queries over thousands of parts timed out

**Found by** the acceptance scenarios `clone_5000_parts_from_one_peer` and `drain_backlog_of_12000_parts`, on a loaded host with a file limit of 20,000.
The load was blamed at first. Run side by side, `1eb9553` passed the first scenario and `5b6df56` failed it, with 1.9 times the CPU samples.

**Cause.** The descriptor budget keeps about 1,000 files open at that limit, and `FilePool` opened each further file again for every read.

**Fix.** The 16 most recent further files stay open. Both scenarios then passed beside `1eb9553`, in one run.

**Cost that remains.** The serving node still took about 1.5 times the CPU samples of `1eb9553` in the first scenario, because each query opens most parts once.
A higher file limit keeps more of them open.

**Test.** `FilePoolTest`.
