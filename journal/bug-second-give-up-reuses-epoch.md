# A second give-up reused the epoch of the first

**Found by** an independent tester (a model) of the core.

**How it showed.** The survivors of a give-up knew nothing of an earlier one, and began epoch 2 again. An old tail cursor skipped new lines. When the other machine
returned, `restore-log` kept its longer log, and lost a deletion.

**Cause.** The next epoch follows the highest one that answers, and the position followed from the epoch. A log that ends before another's retained entries counted as its prefix.

**Fix.** A restore that may not see every log adds the clock's milliseconds to the position, modulo half an epoch. A shard appends far fewer than 1,000 entries a second, so the ranges are
disjoint. A wrong clock gives an unrelated offset. The log that two current voters share outranks any other.

**Rejected.** Skipping epochs fails, because both give-ups would skip the same number.

**Cost and limits.** Positions have more digits. If the replicas restart beside the given-up machine, its log can still be kept. Their blocks are then appended again, and
their deletions [repeated](bug-returning-holder-forgets-deletion.md).

**Test.** `tests/simulation/repeated_give_up_test.cpp`.
