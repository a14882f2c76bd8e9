# One lost part fails a shard's queries, even after `--allow-data-loss`

**Found by** a model, as a limit of [the restore](../second-history.md). These designs were at first rejected on reading.

| Design | Why it fails |
|---|---|
| Mask all its rows, and rewrite it as an empty part | It is a deletion to every replica, so a machine that returns with the only copy erases it. |
| A new entry that replaces it | Earlier releases reject the entry, so it needs a new cluster format, and the same protection for a returning copy. |
| Cut the log before it | The survivors' logs then fork from the store's, and no replica has a checkpoint of the earlier state. |
| Let snapshots skip it | A returning copy shows on one replica only, and has missed every deletion since. |

**Cause.** No entry could remove a part from the middle of a shard. An independent tester (a model) found that the shard also
refused inserts for an hour, because the part's batch keys were unknown. With an intact store, `restore-log` did nothing at all.

**Fix.** The second design. `StartEpoch` records the accepted loss, which ends the wait for keys, and `ReplaceLostPart` puts an
empty part in its place. It needs no cluster format: the proposer first asks each running holder with a new message, which an
earlier release refuses. The state remembers the lost part, so that a copy becomes an abandoned part, whether its holder applies
the entry, installs a checkpoint, or finds the file. The keys of a lost block no longer count, and no replica confirms it, since
a running writer would otherwise acknowledge a retry against the empty part.

**Cost and limits.** A copy that returns soon after the consent used to take its old place, and is now appended or quarantined.
A node of an earlier release [keeps its copy](bug-downgrade-after-lost-part.md).

**Second fix.** A source of the part that returned without its log was deleted as an orphan. While the log has a lost part, a file of unknown origin
is now quarantined first if its timestamps overlap that part's. It records no block numbers, so it cannot be appended, and an unrelated orphan with
such timestamps is quarantined too (`SourceFileThatReturnsIsQuarantinedButAnotherOrphanIsDeleted`).

**Still open.** Without consent, a new writer refuses inserts for up to an hour. Any batch may be a retry of one in the part, and
the part may return, so accepting it could store it twice. `LostPart.NewWriterAcceptsInsertsWithoutConsent` is expected to fail.

**Test.** `tests/simulation/lost_part_test.cpp`, `SecondHistory.InsertsResumeAfterConsentToTheLossOfARecentPart`, and
`test_shard_answers_after_consent_to_the_loss_of_a_part` in `tests/cluster/test_returning_machine.py`.
