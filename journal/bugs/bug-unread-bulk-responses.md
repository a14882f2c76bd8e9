# Unread `_bulk` responses exhausted memory

Found by an independent tester (a model) of the limits. 151 requests of 3 kB took over 5 GB.

## Cause

Each response was built whole, after the request's reservations had ended.

## Fix

A response is formatted 64 KiB at a time as the client reads. Its list of items is charged to a budget before the lines are
stored, until its last byte.

## Cost

Large responses are chunked. The budget adds a quarter of `--gateway-buffer`.

## Test

`test_large_bulk_response_is_streamed` in `tests/cluster/test_insert_inputs.py`.
