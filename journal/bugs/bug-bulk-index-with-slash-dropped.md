# A bulk request to `logs%2Feu` was dropped after the same body had gone to `logs`

Found by an independent tester (a model) of the recent client fixes. It got 200.

## Cause

Earlier releases end the index at the slash, so the node took the first request for an earlier release's attempt of the
second.

## Fix

The node no longer looks for such an attempt. The two cannot be told apart, and a duplicate is better than a loss.

## Cost

At format version 2, the retry of such a request that an earlier release has stored is stored again, under its whole
index.

## Test

`test_bulk_request_to_an_index_with_a_slash_is_no_retry_of_its_prefix` in `tests/cluster/test_insert_inputs.py`.
A unit test of `BatchKey` had asserted the collision, and now asserts its absence.
