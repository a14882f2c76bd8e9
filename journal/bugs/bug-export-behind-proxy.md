# An export behind a proxy ended with its node

Found by an independent tester (a model) of the clients. Behind an HTTP/1.0 proxy, a killed node gave a truncated 200 and exit
code 1. Behind a TCP load balancer, a frozen node gave exit code 3 without a retry.

## Cause

The kernel closed the dead process's connection in order, which ends an unchunked body, and the client parsed outside its retry
loop. The stalled attempt had used up the retry timeout.

## Fix

A streamed response sets its socket to reset on close until it is complete. The client repeats a query or a tail whose response
does not parse. The retry timeout starts when the first attempt has broken or stalled.

## Cost

With one URL, a frozen node takes two minutes instead of one to fail a query.

## Test

`test_response_that_a_proxy_truncates_is_requested_again` and `test_death_of_a_node_resets_an_unchunked_response` in
`tests/cluster/test_exports.py`, and `ApiClientTest.StalledAttemptDoesNotUseUpTheRetryTimeout`.
