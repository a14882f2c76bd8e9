# A clone slows the queries of its only source

**Found by** the scenario `long-absence`: the p99 rose 1.76 times, against a limit of 1.2. **It is still open.** [query-latency.md](../query-latency.md) has the trace and the earlier attempts.

**Cause.** Until the returning replica is current, its source has no peer that can prove a read fresh, and each read asks the store twice. In the simulation, with 5 ms for each request to the store,
that took about a second, and the p99 rose from 0.93 to 13.7 ms. A read that must first acquire the store's lease took 1.1 s.

**Failed attempt.** Caching the store's evidence for its incarnation saved one of the two requests. The p99 was 7.4 ms, still eight times the baseline, so the change was not kept.
The other request cannot go: only the store can show a lone replica what the other two have acknowledged, and a replica that is not current may have an old disk.

**Test.** `RecoveryFailure.OnlySourceOfACloneKeepsItsReadLatency` is expected to fail. It shows only this cause. The processor and disk costs of a clone appear only in `faults.py run long-absence`.

## Second by second, on release 0.4.0

We suspected that the ratio measures only the host's noise. **It does not.** This is the last and quietest trial of a run on `f408b83a`, with another script on the next three cores. The clone took 11.6 s.

| | Before the clone | Its first second | Its second one | The rest |
|---|--:|--:|--:|--:|
| Slowest query of a second, ms (its p99 before the clone) | 2 to 22 | 88 | 39 | 9 to 31 |
| Median query, ms | 1.4 | 15.1 | 2.0 | 1.7 to 3.0 |
| Slowest insert of a second, ms | p99 975 | 1,402 | 986 | 949 to 999 |

The ratios were 4.4 for queries and 1.3 for inserts. The trial before it had the same shape, with 201 and 141 ms in the first two seconds.

- **The copying itself costs inserts nothing, and queries about 1 ms at the median.** Their slowest of each second also rose, from about 9 to about 15 ms, so the ratio could miss 1.2 even without the first second.
- **The insert ratio measures a missing quorum.** The scenario stops the second peer before it starts the absent node, and measures from then on. That node had its checkpoint 0.15 s after its start, and the first commit followed 0.5 s later,
  probably after the store's lease. No insert can be acknowledged until then, and that time holds over 1% of the window's inserts.
- **Noise alone also exceeds the limit.** The p99 before the three clones was 132, 55 and 11 ms. In a run with 42% stolen, two of three query ratios passed by chance, at 0.87 and 0.96, and the third was 10.8.

No fix was tried. Passing would need a read lease for a lone replica, which changes the freshness rule, and a returning replica that is current within about 0.1 s.
