# An orphaned rsyslog program stored its batch a second time

Found by two independent testers (models) of the `omprog` setup, by killing rsyslogd alone during an outage.

**Cause.** The program and its `wintrail insert` kept retrying under their key, while the next rsyslogd resent the lines under another.

**Fix.** The program exits when rsyslog closes its input, and the kernel then kills the insert.

Since [the spool](bug-rsyslog-replays-main-queue.md), an orphan and its successor send the same batch under one key, and the orphan ends within 20 s.

**Test.** `test_rsyslog_program_repeats_the_batch_of_a_killed_one_under_its_key` and `test_no_insert_outlives_rsyslog_by_more_than_the_stop_timeouts`.
