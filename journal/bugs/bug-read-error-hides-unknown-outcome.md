# A read error hid a batch of unknown outcome

Found by an independent tester (a model) of the recent client fixes. `insert` printed no key, so its repetition stored
the batch twice.

## Cause

Only the first error was kept.

## Fix

An unknown outcome of any error makes the command print its key.

## Cost

None.

## Test

`test_read_error_prints_a_key_if_an_earlier_batch_may_be_stored` in `tests/cluster/test_insert_inputs.py`.
