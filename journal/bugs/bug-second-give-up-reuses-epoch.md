# A second give-up reused the epoch of the first

**Found by** an independent tester (a model) of the core.

**How it showed.** The survivors of a give-up knew nothing of an earlier one, and began epoch 2 again. An old tail cursor skipped new lines. When the other machine
returned, `restore-log` kept its longer log, and lost a deletion. After two earlier restores, that machine's map also replaced the live one, which removed a shard.

**Cause.** The next epoch follows the highest one that answers, and the position followed from the epoch. A log that ends before another's retained entries counted as its prefix.

**Fix.** A restore that may not see every log adds the clock's milliseconds to the position, modulo half an epoch. A shard appends far fewer than 1,000 entries a second, so the ranges are
disjoint. A wrong clock gives an unrelated offset. The log that two current voters share outranks any other. Next comes the latest give-up that an entry follows, by
the time in its `StartEpoch`. The map's `restore_count` rises to that time in seconds.

**Failed attempt.** At first two current voters also counted during a replica change. A reviewer (a model) doubted that: the third can complete the change and go on
without them (`TwoVotersThatFrozeDuringAMoveDoNotOutrankTheirSuccessors`). Without a pending change, every acknowledgement in any epoch needs one of the two.

Another tester (a model) found that the offset hid the fork from a machine that had also been drained, so it never recovered its lines. The store's mismatch now
shows the fork, and such a node also leaves a higher epoch or position (`DrainAfterRepeatedGiveUp`). An added shard lacked the offset, and takes it from `restore_count`.

**Rejected.** Skipping epochs fails, because both give-ups would skip the same number. `1eb9553` would drop a new field when it rewrites the map.

**Cost and limits.** Positions have more digits. [A wrong clock](bug-wrong-clock-orders-give-ups.md) could order the two give-ups wrongly.

**Test.** `tests/simulation/repeated_give_up_test.cpp`.
