# Tests that were replaced after 0.1.0

A fault test may be replaced only by one as strict. A reviewer that wrote none of the changes read the deleted and modified
tests, checkers and scenarios between `bf096ee` and `15a2138`, and the history of the load simulator. These verdicts are
model-reviewed, and come from reading unless a run is named.

## Weakened, and restored

| Test | What had changed | Now |
|---|---|---|
| Seeded simulator | Its operator ran `restore-log` after any outage of the store, even in a round that lost no data. That would hide a power cut that needs an operator. | It helps only in a round that may lose a disk or the store, or after a give-up. 2,500 seeds pass. |
| Load simulator, `new-agents` | This was the first `burst`, with a minimum goodput of 1. `4acd27a` gave the name to an easier load of larger batches, and left the old one without that limit and outside CTest. | It has the limit and is in CTest. It reaches 1.29 at `--scale 8`, but **0.92 unscaled, which fails**. |
| Load simulator, `steady` | It left CTest in the same commit. | It is back, and passes. |
| `drain_backlog_of_12000_parts` | A shard without a part count was taken for drained. | Every shard must report under 200 parts. Not run. |
| `test_refusals` of the query endpoint | Its only case of `unsupported` became `bad_request`. | It has both, and passes. |

## Weakened, and not restored

| Test | Change | Consequence |
|---|---|---|
| Load simulator, query p99 | `0e48c8f` divides it by half the scale, so the limit of 50 ms is 200 ms at `--scale 8`. | Scaled queries are slower, but by about 2 times, not 4. `bad-machines` passes scaled with 112 ms, and **fails unscaled** with 51 ms while a machine has a delay of 150 ms. The old limit would fail in CTest. |
| Load simulator, model | In `4acd27a`, a client has at most three requests in flight, and a full link no longer makes heartbeats late. Full queues now drop segments, which is harder. | Overloads are milder than first modelled, although latency still counts from the due time. The old model was not run again. |
| Gateway's hedge under load | `SaturatedGatewayHedgesOnlyAfterAStall` allowed no hedge for 1 s, and `SlowGatewayHedgesLater` allows none for 400 ms. | The delay now follows measured round trips, so the inputs are not comparable. |
| Overload unit tests without a successor | A frozen gateway refuses nothing when it resumes; wide queries are refused first; lagging replicas refuse the same queries; a backlogged replica's refusal causes no retries; a stalled upload delays another for a bounded time. | Their mechanisms are deleted. The reviewer found only the broader flood and overload scenarios in their stead. Successors since: `RefusesNothingWhenItResumesAfterAFreeze`, `RefusalsCauseRetriesOnlyWithinTheBudget` (a fifth more requests, where the old test allowed none) and `StalledUploadsDoNotDelayAnother`. `AFloodIsRefusedAtOnceAndDoesNotDelayAnotherShape` covers a narrow query beside a flood. Nothing checks that replicas refuse the same queries. |

## Narrower because the promise changed

| Test | Change | Why it is accepted |
|---|---|---|
| Simulated rollback of the store | The store is down for 3 s first. Before, a rollback was instantaneous. | `docs/guarantees.md` states the assumption. The simulator now also rolls back a disk with the store, and restores beside a shortened log, which it used to avoid. |
| Simulator's operator, `hold_back_repair` | A machine that is lost during an outage of the store needs `--give-up`. The operator may use `--allow-data-loss` for replicas that never started. | The first is in the changelog. The old fault sequence remains as `hold_back_repair_through_store_outage`. The checker excuses no loss for the second. |
| Simulator's checker | It excuses blocks that only given-up nodes held, and rows that a client tried to delete. | A given-up node that returns must store or quarantine them. Restores and positions have new checks. |
| Keyless retries | Fewer bodies count as a retry. | Both sides of the new threshold, nine and ten, are tested in each encoding. |
| Acceptance check of tails | A cursor may be refused after a give-up. | Without one, the check is the old one. |
| Acceptance check of row counts | With deletions, replicas are compared at equal positions only. | Only the new deletion scenarios delete. |
| `wintrail-bench` | A refused connection counts as a failed gateway, even if the next probe succeeds. | Nothing was listening. Existing fault scenarios keep the standard load. |

## As strict, or stricter

- **Retention and restores.** `expire_by_cluster_retention` requires that one node's setting deletes nothing, and then the old
  deletion. The two restores with a node absent require the refusal, and then the old audit under the same faults.
- **Planted bugs.** All 17 remain, 11 are new, and all apply. Three were rewritten for new code, and the reviewer ran them:
  `drop-by-one-clock` fails at seed 1, `restore-from-one-log` at 116, and `delete-staged-by-timer` at 149.
- **Overload mechanisms.** The tests of transfer grants became `LinkCredits` and `InsertTransfer`; of the admission window,
  `Credits`; of query throttles, `QueryQueueTest` and `TurnQueueTest`; of the handshake queue, `WorkSchedulerTest`; and of store
  continuity, `StoreLeaseTest`. Those of the lag monitor, spaced refusals and batched connections tested only deleted code.
- **Limits.** The 300 MB answer that was refused must now arrive complete, within the same memory and latency. A metric query
  tests the memory refusal instead.
- **Fault and acceptance scenarios.** Apart from the above, no limit, duration, rate or seed changed. Most edits are renames.
- **Formats, decoders, LogQL, shippers, fuzzers and the web UI.** Expected values follow changed behaviour and are as exact.
  Refusals of features that now exist were replaced by checks of their answers and by other refusals.

## After this review

- The simulator's checker accepts a recovered block that holds a deleted batch's key without its rows (`11c03b7`). A second model, which did not write
  that change, read it: it applies only to pieces that a deletion has named, and whose rows another fork held.
- `CompletesAfterAFormerReplicaIsRemovedWhileOpening` required a removal before the log was read, which is unsafe. Its replacement requires the replica
  to stay until then.
  A model that did not write that change (`f4515b9`) read it and ran both tests against mutations. **The replacement is justified, but was
  weaker in two ways.**

  | Code | Old test | New test |
  |---|---|---|
  | As committed | Cannot pass: it requires the unsafe removal | Passes |
  | Without the guard against removing an unopened replica | Passes | **Fails** |
  | Without that guard, and with a directory scan that does not hold `usage` (the bug of `7d164a5`) | **Fails** | **Fails** |
  | With the guard, and with a scan that does not hold `usage` | Not run | Passes, as do all 12 deletion tests |

  - The old test allowed 5 s for the removal. The new one allowed 10 s after the delayed scan. It allows 5 s again, and passes.
  - No deletion test now fails if only `usage` is dropped, because the guard closes the same race. By reading, the race remains for a log
    whose replay fails: its epoch is then known, so the guard lets it go while the next attempt scans. That case has no test.

  The faults and the final checks, that the deletion completes and the replicas converge, are unchanged.

## From `3036a39` to `52b58c3`

A model that wrote none of these changes read the tests that their authors listed as replaced, and every change to `tools/faults` and
`tools/acceptance`. It did not read the other modified tests. It ran only what is named.

| Test | Change | Verdict |
|---|---|---|
| Load simulator | `--shrink` divides the cluster at true costs, where `--scale` multiplied the costs. The query limit is no longer scaled. Groups have 2 shards, as in the product. | **Stricter** in its limits, and refused bodies now use the link. But CTest runs a third of the cluster, which hides a miss: at full size on `318cb30`, **`new-agents` fails** with a goodput of 0.99 (it was 0.92). `burst-and-storm` passes at full size. |
| Its `query-flood` | Smaller groups cut the flood from 10 to 3.5 times the capacity. | Was weaker. Restored with groups of 6, and passes. |
| `LimitsTheSpreadsOfTheMap` | It began with a full map, and so checked neither that planning stops at the limit nor that the busiest service goes first. | Was weaker. Restored. |
| Other tests of the spread policy, and `test_busy_service_widens_and_a_quiet_one_does_not` | They follow the policy by load. | As strict on widths at the thresholds, and new on balance. A storm must get at least 30 of 60 shards, where it got exactly 60. A first group need not contain the shared one, as `routing.md` says. |
| Simulator's routed reads | A read need not ask a shard whose blocks have expired, precede its range, or were given up. | Narrower, because the promise changed. The new `check_stored_pieces` requires that no horizon hides a stored piece. The two later exemptions (`3cfd889`, `613f53d`) name blocks that no kept log has, and so hide no wrong answer. One gap remains: nothing asserts that `3cfd889`'s search finds a copy, so an acknowledgement without one would drop out of this check unnoticed. |
| `StoreLeaseTest`, `StoreLoss` | Times and counts follow the heartbeat of 1 s and the lease of 4 s. | As strict: one writer still gives at most one write for each interval, and the margin after the lease is still 2 s. |
| `LeaderMonitorTest` | The back-off test has a leader of 400 ms, since 100 ms causes no takeover now. | Stricter on takeovers, 7 in 3 h. **Looser on requests:** 40 and 700 cheaper ones in 100 s, where it allowed 650 in all. |
| `CoreGateTest` (5 tests) | Deleted with the gate. | **Weaker.** The successor checks the weights that threads get, but no unit test shows that queries receive their share of a busy machine. |
| `TurnQueueTest` (2 tests) | Replaced by `QueryCreditsTest` and two tests of the HTTP server. | As strict for the new mechanism. A query may now wait 3 s for credits before its refusal, as `query.md` says. |
| `Outage`, `QueryQueueTest`, `skip-freshness-probe` | Moved or rebased | The same assertions, and the same bug |
| `diverge_first_member` | It restarts members until their term exceeds that of the lost entries. | As strict: only the set-up changed. Diverged entries of equal terms, which etcd does not notice, have no test of their own. |
| `saturated-links` | Widening is off, or the storm would fit the links. | As strict for overload, and it has a new recovery check. It no longer tests widening on saturated links. |
| `overload`, `upload-flood` | A normal load must recover within 10 s. | Stricter |
| The move of `tools/faults` and `tools/acceptance` to `tools/harness` | | No limit, rate, delay, loss, disk size or seed changed. The client of the fault scenarios still resends nothing. |

The same model changed two of its own new scenarios, so these two have had no independent reader:

- `return_given_up_machine_*` now insert until every shard has lines. An empty former shard, which is rightly skipped, had failed the check that
  an early query reads more shards than a late one.
- `abandon_queries_through_faults` froze a gateway 0.3 ms after its window without faults, while an insert of that window waited there. It now pauses
  for 2.6 s, as other windows do, and also requires that every insert succeeds.

## The checker's own two corrections

Read by someone who wrote neither. `abandon_queries_through_faults` now also requires that every insert of its window succeeds, so it is stricter. `61e293e` only fills every
former shard first, and leaves the assertion as it was.

## From `1eb9553` to `b1e501e`

A model that wrote none of these changes read the removed and changed lines of `tests` and of the fault, acceptance and harness tools, also in
tests that were both added and changed in this range. The restored tests pass.

### Weakened, and restored

| Test | What had changed | Now |
|---|---|---|
| `PartThatIsCorruptEverywhereDoesNotBlockInserts` | Its truncation became a flipped bit, which leaves the batch keys readable. | It runs both. |
| Simulator's operator | It ran `restore-log` after any damaged read, which would hide a replica that never recovers from one. | It only repeats a `restore-log` that did not finish. Without even that, 10 of 6,947 seeds fail. With it, only seed 7,484 of 10,000 failed on `7b822da`, as it did under the old rule. It passes on `eff47df`. |
| Simulator's garbage check | It excused every path that begins with `retired-`. | Only empty, well-named records. A crash may leave several, so `RepeatedRetirementsLeaveOneRecord` checks the count. |
| `ReadingOfAStoppedSlowClockDoesNotAgeNewParts` | It left early expiry to the checker. | It also asserts that the parts remain. |
| `StalledStoreLink` | 5 phases instead of 9 | 9, for each delay |
| `TwoVotersAreNotGivenUpWithoutConsentToDataLoss` | It gave up four nodes instead of two. | Both are refused. |
| `test_gateway_that_cannot_reach_the_replicas_degrades_the_status` | It accepted `unavailable`. | It also waits for `degraded`. |
| `test_returning_block_that_a_deletion_covers_is_quarantined` | Its tenants were swapped. | Both orders, with exact lines |
| logcli's reconnection | No test required that a reconnection repeats no line. | One does, after an interrupted message. After a clean close the line now repeats, which the README lists. |
| `test_tail_passes_a_block_that_exceeds_the_query_timeout` | It lost a case, and accepted any error. | Both cases, and the control must hit the time limit. Every poll must get 200. |

### Accepted

| Change | Why |
|---|---|
| Fewer keyless bodies are retries, and the `_id` of an `index` makes none. | IN11 is narrower, as the changelog says. Both sides are tested. |
| `BatchKey` of an index with `%2F` | The old assertion required a collision that lost lines. The duplicate that replaces it has a test that is expected to fail. |
| 24 warnings instead of 100 (`5734047`) | The limit is in the changelog. The total is the same, and line numbers are now compared. |
| rsyslog's work directory (`a2f7fe6`) and queue settings | They follow its page. The assertions are unchanged. |
| A new cluster's retention (`0395d14`) | The deleted tests contradicted RET2. The successor requires no expiry before all nodes run, and expiry afterwards. |
| The simulator's operator consents to data loss for a move's unstarted target. | **Looser on availability.** The checker excuses no loss, and the README lists it. The operator also lost an excuse, `lacks_target`. |
| The simulator accepts a removed node's blocks in another's quarantine, and ignores its files in a deletion. | Seeds removed no node before. |
| A range query omits a line ahead of the clock. A tail marks a line beyond a limit. | Q5 requires the first. The close code of the second is tested with a revoked token. |
| Tests of mixed releases, of the median of clocks, and of `json` without a message | Their mechanisms changed, and the successors are as exact. |
| Deleted tests of known bugs | Each has an ordinary successor. That of a lost part waits for the answer, and that of an empty restart expects a quarantine. |
| `662b8ba` deletes the tests of the connection pacer, and the case of an array that begins with a string. `b1e501e` no longer finds a word after `\n` in a logfmt value. | **Narrower,** because those fixes were undone for causing other bugs. Read, not run. |
| Cursors after deletions, backups across routing changes, tenants, `RestorePlan`, fault scenarios | Stricter |

### Runs against old code

| Test | Result |
|---|---|
| `test_thawed_processes_do_not_answer_without_later_lines`, without the give-up, which `1eb9553` does not need | With frozen coordinators, it fails there with the stale answer. The other case timed out in its set-up. |
| `test_rsyslog_loses_nothing_if_it_restarts_while_inserts_are_refused`, with a pause instead of its look at the disk queue | It fails with the old `rsyslog.conf`. |
| `TicksWhileLargePayloadsArrive` | Without `c2ada94`, ThreadSanitizer reports the race in 3 of 3 runs. |
| The five planted bugs whose patches changed | Each fails within 1,000 seeds. |

Every fuzzer ran for 40 s on `003f353`. Only `client_text` failed: since `insert` reads long zstd windows, it allocates more than the fuzzer allows.
That fuzzer now skips files with a window over 128 MiB, which the client used to refuse. **This change has had no independent reader.**

## Restored after `b1e501e`

| Test | What had changed | Now |
|---|---|---|
| Fuzzer `client_text` | It skipped files with a long zstd window. | It reads them. The limit of 256 MiB for one allocation rises only to the window that the file declares. |
| `test_client_certificate_is_adopted_only_with_a_chain_to_its_authority` | `c273b86` dropped roots that have an authority key identifier. | It runs with both kinds. |
| `LabelsThatRepeatOneValueAreCharged` | `01a0c77` lowered the memory limit. | A second test has the default limit and the old input. ThreadSanitizer skips it. |
| `CoreGateTest` | No successor showed the share of queries on a busy machine. | `QueriesKeepTheirShareOfAMachineThatInsertsSaturate` computes it from the running items and their weights, and `BackgroundWorkHasALowerPriority` reads a query thread's nice value. |

## From `3982851` to `dff08e0`

An independent reader (a model) read every removed or changed line of `tests`, `tools` and `scripts`, including the restorations above. No seed, duration or rate changed, nor did
the simulator's checker.

| Test | Change | Verdict |
|---|---|---|
| `ReplicaWithoutSpaceForAPartTakesNoLaterOne` | It stood for a tester's case, whose set-up the fix refuses. | **Was weaker:** it read nothing while the disks were full, and accepted any error. It now requires `disk_full`. `OneReplicaAnswersAfterPartsThatEachFitOnAnotherPair` has the case's proportions and its read, and fails without the fix. With those refusals allowed, the case's query and backup succeed on real processes. |
| `ACancelledQueryStopsWithinAMatch` | Replaced by a test of the time limit | **Was weaker:** an abandoned query still finishes its match. The expected failure and its known issue are back. |
| Two signal tests of `test_cli.py` | Exit code 1 instead of 0 while the pipe is open | As strict. CLI1 allows 0 only if every line is durable, and the stored lines are still compared. |
| `OtlpDecoder.LimitsNestingAndExpansion` | A deep value is stored, not refused. | Documented, and a cluster test compares the whole value. |
| `FlushedArrayIsCutBySizeLikeAFile` | The file lacks the pipe's final line feed. | As strict on the cuts. That line feed is sent at the end of the input, which has its own test. |
| `EntryThatOnlyADivergedMemberHoldsIsNotAcknowledged` | It runs without coordinators. | Justified: their fix lies in raft terms, which a cluster test covers. |
| `ForgottenDeletion` | Its deletion names the piece's tenant. | Justified: a repeated deletion covers only its tenant. |
| Three checks of a node's log | They wait for the message. | As strict, since the log is asynchronous. |
| Load simulator | New work classes for handshakes and gateways | They follow the product, at the same costs and limits. |
| Simulator's operator | For a move, it consents to data loss only after the refusal that names empty logs. | Stricter |
| Expected failures that became ordinary tests, shippers, and the tail of a large block | | As strict, or stricter |
| rsyslog and winston | Four tests also run the documented setups, and a stop signals the process group. | As strict: the old cases remain. No test runs `omprog` with a killed node, a burst or an unloaded token. |

## After `a2c8b60`

Each tester (a model) of these fixes also read the test lines that they removed or changed. These are the changes that were more than a removed mark, a moved set-up or an added check.

| Test | Change | Verdict |
|---|---|---|
| `ModelTest` | Its model had copied the bug of `without`. | As strict |
| `BatchKey.OfJsonSentAsTextIsRecognizedAfterAnUpgrade` | Its request has a key. | Stricter; no promise covered its keyless bodies. |
| `test_status_after_store_restart.py` | It waits for a refused insert instead of sleeping. | As strict |
| `test_failed_restore_keeps_the_cluster_of_a_concurrent_up` | It stands for a tester's case, whose order the fix forbids. | **Was weaker.** It now also checks `down` and a restart. |
| Fixture of `gateway_test.cpp` | Every test's shards answer key lookups. | **Marginally weaker:** an unexpected lookup now succeeds. |
| `LineIsFoundAfterItsAliasRowHasExpiredOnAFormerShard` | Its tail's cursor names two shards instead of one. | As strict: the old value was the bug. |
| `load_simulation_known_bug_new-agents-full-size` | Seed 8 instead of 4, which no longer shows the open bug | As strict |
| `GiveUpOfAddedShard` | `restore-log` must refuse first, and then gets consent. | As strict on the outcomes. It no longer requires success without consent. |
| `tests/conftest.py` | [No full diffs in CI](bugs/bug-failure-report-stalls-ci.md) | No check changes. |

## From `ebc1ab7` to `458ca2e8`

This is an independent review by someone who did not write the changes (a model). It covers every removed or changed line of `tools/faults`, `tools/acceptance`, `tests/faults`,
`tests/load_simulation`, the simulator's checkers, injector and models, and the scripted simulations. It also covers the changed lines of `tests/cluster`, except those of the input and word search tests
and of two deleted files of known bugs. It does not cover the unit tests. The verdicts come from reading unless a run is named.

**No limit, rate, duration or seed of a fault scenario or an acceptance scenario was relaxed.** CI runs 2,000 seeds instead of 200.

| Test | Change | Verdict |
|---|---|---|
| `scenarios_upgrade.py` | The previous release is 0.3.0 instead of 0.1.0, and the model client also sends `unwrap` queries. | Stricter, with the same faults and waits. A rolling upgrade from 0.1.0 is no longer promised, and two new scenarios check its refusal. |
| `upgrade_scenario.py`, `recorder.py` | The load gains percentile queries. The recorder no longer gives a key to bodies that a gateway of 0.1.0 would take for retries. | Stricter. The new `rerouted-upgrade` has no limit on failed queries or on latency, but replaces nothing. |
| `contract_formats.py`, `contract_values.py`, `contract_tenants.py` | The cluster's format version is 4. Two waits for it now fail after their timeout. | Stricter. The Hello test still tries the versions on both sides. |
| `contract_placement.py` | A temporary replica counts as the absent node. | Stricter for the wait, which a temporary replica would have ended early. The site of a temporary replica is not checked here. |
| `contract_protocols.py`, `contract_deletion.py`, `model_client.py` | Labels are stream labels only, and a deletion carries the scope of a dry run. | As strict: the lists are now exact, and the mistaken deletions have a valid scope, so each is still refused for its own cause. |
| `experiment.py`, `cluster.py` | A layout may pin the servers to some cores. | No change for the earlier scenarios, which pin nothing. |
| `health_checks.py` | A node that reports recent insert failures may claim that a shard accepts inserts, if that shard acknowledges one at least every 6 s. | **Narrower, because the status has a new field.** Such a node must not report `healthy`. One gap is new: a shard that never acknowledges through that node in the whole run is not judged while the count is above 0. |
| `load_simulation_known_bug_new-agents-full-size` | `b96b9c4d` deleted it with the fix. Its comment asked to try other seeds first, and no such run is recorded. | The test `new-agents-full-size` still runs seed 1. Seed 8 was not run again in this review. |
| `SeededRun::send_routed_batch` | A client stops retrying after `retry_incomplete`, whatever its cause. | **Was weaker:** a wrong final refusal would have passed. It is now a violation unless the seed has a give-up, a short retention or a short deduplication window. No seed of 2,000 reaches the refusal, so only `LostFirstAttempt` and `test_lost_rows.py` exercise it. |
| `LostFirstAttempt`, `test_lost_rows.py`, `RetryAfterTheOmittingPieceHasExpired…` | A retry whose omitted rows were lost gets 409, where it stored them. | Narrower, because the promise changed. The stored lines are still compared exactly. |
| Convergence | A deletion may wait for a bucket that is down, or for an object that no log names. An external store needs no evidence. `inferred_retirements` is no garbage. | Accepted. The first two concern a new feature. The third follows the removal of that evidence, and `external_store_test.cpp` checks the refusals. |
| `DiskInventory`, `list_durable_files` | A synced temporary file whose name has its checksum counts as a copy. | Accepted, because a start adopts it. The planted bugs `discard-pushed-files` and `skip-push-directory-fsync` cover both halves. |
| `PromiseChecker` | An acknowledged block may survive a restore as pieces of other blocks, and a reduced part keeps the age of its original. | As strict: every piece must be found. The other changes [narrow its excuses](checker-exemptions.md). |
| Simulator's operator | It chooses a lineage, resumes the expiry after a give-up, runs `restore-log` for an external store after a machine's loss, and ends a rebalance when a machine is gone. | Accepted. The first three follow the manual. Self-repair does the last after `--repair-after`, which most seeds do not reach. |
| `AddressChange`, `test_pause_in_store_outage.py`, `test_external_store.py`, `test_first_start.py`, `heartbeat_test.cpp` | Two replicas without the store and the third refuse fresh reads, and an external store proves nothing. | **Less availability is required,** in return for stale reads that were expected failures and now pass. [The journal](map-lease-and-external-store.md) has the reason. |
| `known_rollback_bugs_test.cpp` | It was deleted, with the simulator's saved machines. | Two cases became ordinary tests, and one concerned release 0.1.0. **A process that is restored with its memory has no test now.** It remains a limit. |
| Some expected failures, such as `BlockIsAppendedAfterALongFailure` | They became ordinary tests of the opposite outcome: a quarantine, a report or a refusal. | Accepted: each asserts the documented outcome exactly, and none accepts a silent loss. They are limits that were accepted, not bugs that were fixed. |
| `ShardStart` | The operator also gives up the node that cannot save the give-up's record. | Follows the new rule, which `NoShardIsRewrittenUntilEveryRunningNodeHasSavedTheRecord` tests. |
| Tests of alias horizons, of downgrades and of releases before 0.3.0 | They were deleted with their mechanisms. | Accepted. `test_lost_alias_rows.py` still requires complete answers. |

### Three tests that were known to be weaker

The next section lists them. The same reviewer restored what the product allows, and 2,000 seeds pass.

| Test | Now |
|---|---|
| The other host's 400 queries a second | **It cannot return to 1,000.** Each query has 6 shard requests of 195 µs, so 1,000 a second need 117% of the event loop. The host's share is half of the loop, or 427 a second, so 400 is within 7% of the bound. A second test has the old rate with queries of 2 requests, and all 10,000 must start. |
| `may_free_copy` | It applies only while the disk is full and for 5 s more, instead of until the end of the round. It cannot be removed, because a rebuild on a full disk has no other way to make room. |
| `ForkedHistories`, `LostGrowth` | A missing piece is excused only if a logged expiry has masked that very piece, and its tenant has had a short retention. The age at the expiry is still not judged there, because these rounds set most clocks wrong by an hour. |

## After `458ca2e8`

An independent tester (a model) read every removed or changed line under `tests`, `tools/faults` and `tools/acceptance`, up to `add409bb`. Renamed tests, removed marks and added checks are not listed.

| Test | Change | Verdict |
|---|---|---|
| `Gateway.RetriesHaveABudget` | Its limit rose from 350 resent pieces to 600. | **Was weaker.** The product now paces from the third attempt, and the limit is 350 again. |
| `OverloadTest.HedgesHaveABudget` | It was replaced by a test of another fault. | **Was weaker.** It is back with its fault and its upper bound. The lower bound was the budget's size, and is now 1. |
| `ASaturatedEventLoopThrottlesEveryShapeOfTheFloodingHostOnly` | The other host sends 400 queries a second instead of 1,000, and the flooding one must get fewer through. | **Weaker for the other host, by design.** Hosts now share a saturated loop's time, and 1,000 queries a second exceed all of it, so such a host is throttled too. |
| `PacingEndsWithTheSaturationAlthoughTheHostKeepsSending` | The loop stays saturated, and the throttling must end after 4 s instead of 7 s. | Stricter |
| `ForkedHistories`, `LostGrowth` | A missing piece is excused if its tenant has ever had a short retention. | **Marginally weaker** in the seeds with such tenants. `TenantChecker` judges each mask, but these two rounds would miss another loss of such a piece. |
| `ForkedHistories` | A lost object is a failure, and a quarantined piece is excused only if the witness lacked parts. | Stricter |
| `SeededRun` | It expects no collection of objects while a node is absent. | It follows the new rule, which has its own test. |
| `OnlyOneOfTwoThatBeginAtOnceMayInsert` | A run may be refused at its start. | As strict: exactly one must be valid. |
| `test_frozen_bucket_fails_only_the_queries_that_need_it` | The status must name the failing reads, instead of being healthy. | As strict: every replica must be complete, with no other problem. |
| `test_commands_for_all_tenants_refuse_a_tenant` | `set-retention --tenant` is now valid. | As strict: the variable alone is still refused, now even with `--yes`. |
| `PromiseChecker::may_free_copy` | A replica that is not active, and whose disk was full in the round, may drop a block that two others hold. | **Weaker than the checker's own rule, and as strict as P1 and P8,** whose check is unchanged. The product already did this, in two tests that ran without any checks and now run with them. The exemption does not require that the disk is still full. |

The developer (a model) recorded this later change. The tester read it, and did not run it: the bound is the same, but no test now bounds the stubs of batches that are far apart in time.
Up to `2f6e5186`, no other check had changed.

| Test | Change | Verdict |
|---|---|---|
| `test_answers_and_cursors_stay_the_same_while_requests_are_delayed_and_dropped` | `e28e6342` compared the sum of the shards' local bytes with a fifth of their remote bytes, instead of each shard's. | **Was weaker.** `test_local_bytes_of_each_shard_are_under_a_fifth_of_its_remote_bytes` has the original assertion, with and without a wait for the merge. Its batches share one time range and reach every shard, because [the bound does not hold otherwise](tiered-storage.md#a-stub-of-a-quarter-of-its-object). The first test keeps its lines, and checks no size. |

## The scripts of earlier bugs, at `a64c9144`

Of the 125 scripts, 119 passed in one run on a host with a load average of 90 to 250. `retries_outlast_deduplication` passed too: of 1,343,000 acknowledged lines none was lost or duplicated, and 57,000 further lines were not acknowledged.
A model that wrote none of the replacing tests compared them with the other six scripts, by reading.

| Script | Result | Replacement | Verdict |
|---|---|---|---|
| `fluent_bit_whole_second_retry` | It sends no `Idempotency-Key`, and 5,000 lines are stored as 10,000. A copy with the header of the manual passes. | `fluent_bit_replay` in `test_documented_setups.py` | As strict. It takes its headers from the manual, and loses the response to 5,000 lines with times in whole seconds. Without a key, such a batch equals a second event, so the product is unchanged. |
| `abandoned_deletion_deletes_later_lines` | No verdict: a deletion without a `scope` is refused. A copy with one passes. | `test_late_deletion.py` | Stricter. It has the same pause, repetition and 20 later lines, through both APIs, and requires that the late request runs. |
| `removed_given_up_machine_is_not_recovered` | No verdict: its 1,500 inserts take over 10 s, so a temporary replica joins. That replica has the whole log but not the first parts, and `--give-up` is rightly refused. Copies pass without temporary replicas, and with `--allow-data-loss`, after which all 1,500 lines return. | `test_removed_node_appends_its_lines_before_it_exits` | As strict. It has 20 lines, but no shutdown delay in which to append them, and it accepts no quarantine. |
| `newer_etcd_member_stops_store` | Not run: Debian and conda-forge had no etcd after 3.4. | `test_etcd_version.py` | As strict on the refusal and on inserts. Its etcd only reports the later version, so it does not test the `--version` output of a real 3.6. |
| `collector_outage_loses_lines`, `loki_client_outage_loses_lines` | Not run: neither source has `otelcol` or `promtail`. | `collector_replay` and `alloy_replay` | **Weaker.** They fail if the manual lacks the settings, but only model what the programs do with them. The setups `collector` and `promtail` run the real programs where those are installed. |

## From `c450b368` to release 0.4.0

This is an independent review by someone who did not write the changes (a model). It covers the removed and changed lines of the fault tests, the acceptance scenarios, the harness and the simulator.
The verdicts come from reading. The reviewer wrote `c2aca8bd`, which narrows three excuses of the simulator. A second reader found that it only removes excuses and adds a check.

| Test | Change | Verdict |
|---|---|---|
| `lose_store_quorum` | Without a store quorum and with one node down, it requires `allow_stale` answers instead of fresh ones. Fresh answers must return when the node does. | **Narrower, because the guarantee changed.** The first version checked only the status of those answers, and now compares their lines. Any fresh answer in that time is still checked. |
| `raise_alerts` | It waits until its inserts are acknowledged before the rollback. | Stricter |
| `slow_down_gateways` | It expects the demotion at pauses of 600 ms instead of 150 ms. The shorter pauses remain as a phase with the same limits for the other nodes. | **Narrower, because a gateway now demotes itself only from a mean delay of 250 ms.** The phases with several slow nodes are harder. Nothing judges the clients of the gateway with the shorter pauses, although they now stay there. |
| `test_retry_after_a_lost_object_is_given_up_stores_no_deleted_line` | The expected failure became an ordinary test, which also requires the 409. | Stricter |
| `load_simulation_slow-gateway-link` | It was added with a fix, and became an expected failure when that fix was undone. | Its limits and load are unchanged. The bug is open. |
| The combined acceptance scenario | After a give-up, it removes an object that no log names, as `tiering.md` tells an operator to. | **It now needs an operator there.** Only objects that existed at the power cut are removed, so any other still fails it, and the lines are audited afterwards. |
| `RemovedReplicaDoesNotVouchForFreshness` | It also reads through a shared probe. | Stricter |
| Scenarios of temporary replicas, upgrades, backups and former groups | Helpers moved or gained parameters. | No limit, rate, duration or seed changed. The defaults are the old values. |
| `load_simulation_slow-gateway-link` | The expected failure became an ordinary test, and its first phase allows 2.5 s instead of 6. | Stricter |
| `UploadsSlowDownOnlyWhileThePingsOfAllPeersAreLate` | Its link is now full. It had required the throttle on an idle link, which was the bug. | Its limits are unchanged. |

## The load simulator's goodput, for release 0.5.0

The author of the change wrote this section. **It still needs an independent check.** No limit, duration, load or seed changed.

Goodput was the count of acknowledgements in a phase. With [adjacent seal phases](seal-phases.md) they come in one wave for each 900 ms, so 10 s hold 11 or 12 waves, and 2 s hold two or three.
A phase without any fault showed 0.90. A store delay of 700 ms leaves 10 or 11 waves, or 0.90 or 0.99, where the delay itself costs 0.07.

Goodput is now the mean of the same count over windows of the same length that start 0 to 900 ms earlier. The gap at a fault's start lies inside all of them, and the catch-up after its end in none.
Both measures come from the same runs, with seed 1, before [the fix of rerouted batches](bugs/bug-routing-change-resends-whole-batches.md):

| Scenario and phase | Minimum | Staggered: old | New | Adjacent: old | New |
|---|--:|--:|--:|--:|--:|
| `slow-store` | 0.9 | 0.929 | 0.930 | **0.900, just below** | 0.917 |
| `slow-network`, a third | 0.95 | 0.983 | 1.002 | 0.993 | 1.005 |
| `slow-network`, all machines | 0.95 | 1.000 | 1.001 | 0.997 | 1.005 |
| `burst` | 1.5 | 1.881 | 1.820 | 1.865 | 1.823 |
| `new-agents` | 1 | 1.361 | 1.336 | 1.222 | 1.179 |
| `new-agents-full-size` | 1 | 1.194 | 1.155 | 1.183 | 1.139 |
| `storm` | 1.5 | 2.460 | 2.376 | 2.471 | 2.370 |
| `burst-and-storm` | 2.5 | 3.919 | 3.861 | 3.958 | 3.856 |
| `query-flood` | 0.95 | 1.005 | 1.001 | 1.031 | 1.001 |
| `slow-writers`, continued | 0.55 | **0.533** | **0.535** | 0.856 | 0.835 |
| `slow-writers`, recovery | 1.2 | 1.709 | 1.686 | 1.346 | 1.372 |
| `small-gateways`, worst phase | 0.2 | 0.232 | 0.233 | 0.213 | 0.231 |
| Known bug `small-gateways`, best phase | 0.2 | **0.123** | **0.118** | **0.119** | **0.115** |
| Known bug `saturated-links` | 2.5 | **0.846** | **0.862** | **1.046** | **1.051** |

With staggered seals, every verdict is the same, and the new measure is between 0.09 lower and 0.02 higher. It is stricter for overloads, whose windows now include some of the normal load.
**It is more lenient where a phase is worse than the one before:** on average, 450 ms of the earlier phase replace its last 450 ms. A steady deficit in 10 s thus shows 4.5% smaller, so a minimum of 0.95 admits 0.948.
A stall at the very end counts less too. An independent reader (a model) agreed that the old measure was wrong, and found the new one slightly weaker for that reason: the goodput phases of `burst`, `new-agents`,
`slow-network`, `slow-writers` and `small-gateways` have no limit on latency that would see such a stall.

In `slow-store`, requests that are due near the phase's end take 2.07 s instead of 1.7, which is why the new measure shows 0.917 and not 0.93. One append of one shard took 1.13 s instead of 0.71, and no other was late.
A shard appends one entry at a time, so it probably waited for another entry of that shard, such as a merge. That entry was not identified. Appending both in one transaction was not built.
