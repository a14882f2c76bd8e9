# `insert` split an indented object into text rows

Found by an independent tester (a model) of the clients. A pause of a pipe inside an object did it. So did an object larger
than `--batch-size`.

## Cause

The reader sent an unfinished object after two flush intervals, or at the batch size.

## Fix

A `{` line that a quote follows waits for the end of its object.

## Cost

A last line that is only `{` waits for the next line.

## Test

`BatchReaderTest.SlowPipeHoldsAnUnfinishedObject`, and `test_indented_object_may_exceed_the_batch_size` in
`tests/cluster/test_insert_inputs.py`.
