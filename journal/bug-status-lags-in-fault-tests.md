# Status contradicted inserts for over 6 s in two fault tests

**Open.** Found by the last run of `make test`, on `9b2f289`. Both tests had passed in the four preceding runs, on earlier commits. No other check failed in either history.

| Test | Contradiction | What its history shows |
|---|--:|---|
| `test_restore_log_brings_back_every_line_after_a_wipe_and_a_rollback` | 6.2 s | The store was frozen for 1.8 s, and killed 1.5 s later. Some inserts succeeded in between, but the checker joins failures that are under 2.5 s apart. Status noticed only the second outage. |
| `test_replica_catches_up_when_sources_are_deleted_during_its_fetch` | 7.6 s | Staging took up to 4.6 s, so inserts timed out. Status said `degraded`, and that the shard accepts inserts. |

**Cause,** from reading those histories: status derives `accepts_inserts` from probes, and not from the results of recent inserts. It misses a short outage and a slow link.

**Fix.** None was tried. The checker and both tests are unchanged, so `make test` can fail this way again. How often was not measured.
