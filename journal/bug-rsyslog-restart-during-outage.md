# rsyslog loses a batch if it restarts during an outage

Found by an independent tester (a model) of the clients. A clean restart with the store down lost the batch in retry.

## Cause

By the tester's reading, rsyslog 8.2302 saves only the lines that it has not dequeued.

## Fix

None yet. With `queue.type="disk"`, 1,990 of 2,002 lines arrived. With `queue.timeoutShutdown` and
`queue.timeoutActionCompletion` at 1, 1,792 did. Each was run once.

## Cost

None.

## Test

None.
