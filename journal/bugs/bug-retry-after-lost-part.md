# A retry stores deleted lines again after their part was given up

Open. An independent tester (a model) found it. It takes the loss of a part's object, `restore-log --allow-data-loss`, and a retry within the deduplication window.

**Cause.** `ReplaceLostPart` puts an empty part without batch keys in the lost part's position, so that a retry stores the lost lines again. The retry also has the lines that a deletion had removed from that part.

**Why it was not fixed.** A recent stub still has the keys, and the replacement could copy them. But a retry would then be acknowledged as a duplicate although its other lines are gone, which is worse.
A fix must refuse such a retry, or apply the deletion to it. Either changes deduplication, and needs the simulator. Neither was tried.

**Test.** `test_retry_after_a_lost_object_is_given_up_stores_no_deleted_line` in `tests/cluster/test_tiering.py` is expected to fail.
