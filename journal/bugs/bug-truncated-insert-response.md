# `insert` failed on a truncated response, without a key

Reported by an independent tester (a model) of the clients. The batch was stored, so a second run stored it again.

## Cause

The client parsed a 200 outside its retry loop, and did not count the failure as an unknown outcome.

## Fix

It repeats the request, [as a query does](bug-export-behind-proxy.md). Any other unexpected 200 is an unknown outcome, which prints the key.

## Cost

None.

## Test

`test_response_that_a_proxy_truncates_is_retried` in `tests/cluster/test_insert_inputs.py`.
