# Deleted lines returned with a given-up machine

**Found by** a model that compared `docs/deletion.md` with the promise; then reproduced on real processes.

**How it showed.** A given-up machine had the only copy of some lines. They were deleted in its absence, and queries returned them after
it had appended its blocks.

**Cause.** The filter of a deletion is not stored, so nothing applied it to a recovered block.

**Fix.** A block with a line in the tenant and time range of a later deletion is quarantined instead. Storing the filter was
rejected, because it often holds the secret.

**Cost.** The block's other lines need an export and an insert.

**What no fix can reach.** If both replicas that recorded a deletion are lost with the store, the survivor's bytes are those of a history without that deletion.
Only an acknowledgement from all three would differ, and then one absent machine would stop every deletion. A returning holder [repeats it](bug-returning-holder-forgets-deletion.md).

**Test.** `tests/cluster/test_deletion_after_give_up.py`.
