# A restart of rsyslog after a burst lost lines on a healthy cluster

Found by an independent tester (a model) of the recent client fixes. With the disk queue that
`bug-rsyslog-restart-during-outage.md` introduced, a clean restart 8 s after a burst lost 23,000 of 40,000 lines.

## Cause

A disk queue with a checkpoint for each line accepts 1,000 to 2,000 lines a second. The rest waited in rsyslog's main
queue, which a stop discards after 1.5 s.

## Fix

The documented configuration saves the main queue at a stop, and continues it on disk when it is nearly full.

A ruleset with a queue of its own was tried first, because it does not delay other outputs. rsyslog saves such a queue
only after its actions have stopped, so a stop during an outage never saved it.

## Cost

Existing configurations must add `main_queue`. rsyslog ships at most at the disk queue's rate, and a backlog delays its
other outputs.

## Test

`test_rsyslog_loses_nothing_if_it_restarts_after_a_burst` in `tests/clients/test_shippers.py`.
