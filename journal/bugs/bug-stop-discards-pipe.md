# A signal discarded the lines in the pipe of `insert`

Found by an independent tester (a model) of the recent client fixes. 94 of 200 lines were lost, with exit code 0.

## Cause

The reader read nothing after the signal, and it does not read while it waits for an upload.

## Fix

It reads what the pipe holds when it notices the signal.

## Cost

None.

## Test

`StopReturnsTheLinesThatAreInThePipe` in `tests/unit/cli/batch_reader_test.cpp`.
