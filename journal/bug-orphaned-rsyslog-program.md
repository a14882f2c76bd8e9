# An orphaned rsyslog program stored its batch a second time

Found by two independent testers (models) of the `omprog` setup, by killing rsyslogd alone during an outage.

**Cause.** The program and its `wintrail insert` kept retrying under their key, while the next rsyslogd resent the lines under another.

**Fix.** The program exits when rsyslog closes its input, and the kernel then kills the insert.

**Test.** `test_no_insert_outlives_rsyslog_or_its_program`.
