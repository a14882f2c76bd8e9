# `query` could not send a query of 56 kB

Found by an independent tester (a model) of the clients. It got 431, although a query may have 64 KiB.

## Cause

The client always used GET, and escaping lengthens the query.

## Fix

Parameters of over 4 KiB are sent as a form.

## Cost

None.

## Test

`test_query_may_be_longer_than_a_request_line` in `tests/cluster/test_exports.py`.
