# A blocked standard error stopped the node

Found by reading, after `many-nodes` had collapsed with its data and logs on one shared disk: nodes declared each other silent 271,000 times. On tmpfs it passed.

## Cause

The event loop wrote each log message itself. A full pipe, a stalled journal or a slow log disk therefore stopped every request. Nodes log most while others fail,
and each stalled node made its peers log more.

## Fix

A thread of its own writes a node's log, from a queue of 2,048 messages. When that is full, the oldest are dropped.

## Cost

About 1 MB a node. A crash can lose the messages that were still queued; the text of a failed check is written directly.

## Test

`tests/cluster/test_blocked_log.py`.
