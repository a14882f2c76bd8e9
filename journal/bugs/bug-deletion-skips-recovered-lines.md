# A deletion skipped lines that were recovered after its dry run

**Found by** an independent tester (a model) of the core.

**How it showed.** A given-up machine returned while `admin delete` waited at its question. Its block was appended, the deletion became
`complete`, and queries still returned a matching line that had been acknowledged long before.

**Cause.** A [scope](bug-late-deletion.md) ends at a block number, and a recovered block gets a new one. The recovery quarantines a block only for
deletions that are already in the log.

**Fix.** A recovered block's entry says so, and the shard's state keeps the last such block. A deletion's first entry is not appended if that block is after its
scope. Extending the scope was rejected: the dry run did not count those lines, and they may have been acknowledged after it.

**Cost.** A deletion can fail repeatedly while a recovery appends blocks: with 409, or with 503 if it has no `scope`. A block that a node of an earlier release
appends has no mark.

**Test.** `test_scope_from_before_a_recovery_is_refused` in `tests/cluster/test_deletion_after_give_up.py`.
