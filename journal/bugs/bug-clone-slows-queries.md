# A clone slows the queries of its only source

**Found by** the scenario `long-absence`: the p99 rose 1.76 times, against a limit of 1.2. **It is still open.** [query-latency.md](../query-latency.md) has the trace and the earlier attempts.

**Cause.** Until the returning replica is current, its source has no peer that can prove a read fresh, and each read asks the store twice. In the simulation, with 5 ms for each request to the store,
that took about a second, and the p99 rose from 0.93 to 13.7 ms. A read that must first acquire the store's lease took 1.1 s.

**Failed attempt.** Caching the store's evidence for its incarnation saved one of the two requests. The p99 was 7.4 ms, still eight times the baseline, so the change was not kept.
The other request cannot go: only the store can show a lone replica what the other two have acknowledged, and a replica that is not current may have an old disk.

**Test.** `RecoveryFailure.OnlySourceOfACloneKeepsItsReadLatency` is expected to fail. It shows only this cause. The processor and disk costs of a clone appear only in `faults.py run long-absence`.
