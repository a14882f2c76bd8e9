# A text file was stored out of order

Found by an independent tester (a model) of the clients. A few lines that started with `{` made batches overtake each other.

## Cause

One such line made a batch count as timestamped JSON, which is sent concurrently.

## Fix

The client decodes such a batch, and sends it concurrently only if every line has a timestamp.

## Cost

The client decodes JSON input once, and JSON without timestamps goes one batch at a time. Not measured.

## Test

`test_lines_without_a_timestamp_keep_their_order` in `tests/cluster/test_insert_inputs.py`.
