# A resumed `insert` repeated lines after a signal, and divided an event

Found by an independent tester (a model) of the fix in [bug-resumed-insert-duplicates.md](bug-resumed-insert-duplicates.md).
One SIGINT on a resumed pipe stored 16,740 of 20,000 lines twice. A file that had ended inside a line and then grew gave two
text rows instead of one event.

## Cause

The signal flushed a short batch of lines that the first run had stored in a full one. The key recorded the old end of a file
even inside a line, and even if that batch had been refused.

## Fix

An input that ends before an offset of the key yields no further batch, and is an error. A refused last batch is left out of
the key. If an offset divides a line, the next batch starts with the whole line.

## Cost

The half line that an earlier run has stored remains beside the whole one.

## Test

`BatchReaderTest.InputThatEndsBeforeAnOffsetYieldsNoShorterBatch` and `BatchReaderTest.LineThatAnOffsetDividesIsRepeatedWhole`.
