# rsyslog loses a batch if it restarts during an outage

Found by an independent tester (a model) of the clients. A clean restart with the store down lost the batch in retry.

## Cause

rsyslog marks the lines of a transactional action as committed before it sends them (`processBatchMain` in its `action.c`). When a
shutdown interrupts the retries, it saves only the lines that it has not dequeued. No response of a node can change that.

## Fix

The documented queue is on disk with a checkpoint for each line, and its shutdown timeout is a day. rsyslog then never interrupts
the retries: either they succeed, or the service manager kills it before the queue has recorded the batch as done.

With only `queue.type="disk"`, 1,990 of 2,002 lines arrived. With `queue.timeoutShutdown` and `queue.timeoutActionCompletion` at
1, 1,792 did. Three more attempts let rsyslog stop by itself, and each lost the batch in retry: a long `queue.timeoutActionCompletion`
(1,998 lines), a cancellation during a long `action.resumeInterval` (1,999), and `retryfailures` (1,980). Each was run once.

## Cost

Existing configurations must change. Every line passes the disk. During an outage, stopping rsyslog takes until it is killed,
which is 90 s under systemd.

## Test

`test_rsyslog_loses_nothing_if_it_restarts_while_inserts_are_refused` in `tests/clients/test_shippers.py`.
