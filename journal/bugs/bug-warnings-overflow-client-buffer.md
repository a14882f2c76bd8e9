# Warnings overflowed Fluent Bit's response buffer

Found by an independent tester (a model) of external services. A client that imitated Fluent Bit resent a stored batch
without end, because its 200 exceeded 4 KiB.

## Cause

The response listed up to 100 warnings.

## Fix

It lists 2 KiB of them. Fluent Bit also gets no positions if they take over 1 KiB. Fluent Bit itself was not run.

## Cost

Fewer warnings are listed; `omitted_warnings` counts the rest.

## Test

`test_response_with_many_warnings_is_small` in `tests/cluster/test_insert_inputs.py`.
