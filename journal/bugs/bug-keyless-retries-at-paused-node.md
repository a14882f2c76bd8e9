# Each keyless retry at a paused node was stored

Found by an independent tester (a model) of late requests. A client timed out and retried at a stopped node, which stored
every attempt when it continued.

## Cause

The node started the handlers of closed connections, so all attempts held different random keys at once.

## Fix

If the input of a keyless insert has already ended, the node sends the start of the status line and waits 250 ms. A client
that has left resets the connection, and its request is not run. The bytes are sent 25 ms apart, because a second tester showed
that a TCP proxy passes the reset on only after further writes.

A first attempt made equal concurrent requests wait for each other's key. It delayed ordinary equal requests and failed three
gateway tests, so it was withdrawn.

## Cost

One more read for each keyless insert, and 450 ms for a client that half-closes. A client that closes without waiting for the
response may store nothing.

## Test

`test_attempts_that_were_abandoned_at_a_paused_node_are_not_stored` and
`test_abandoned_attempts_are_not_stored_behind_a_tcp_proxy` in `tests/cluster/test_keyless_requests.py`.
