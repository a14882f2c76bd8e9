# A slow array was held back, or stored twice by a resumed `insert`

Found by an independent tester (a model) of the clients. 2,000 events of an open one-line array were not flushed, and SIGTERM
discarded them. A closed array over `--batch-size` was stored twice after a resume. A signal after a few bytes gave exit code 0.

## Cause

A pause released only a closed array, and as one batch whatever its size. The resumed run cut it by size, and guessed from its
first offset whether the input was an array. Bytes that were too few to tell the format did not count as unread.

## Fix

A pause or a signal within a line releases the complete elements, and one after a malformed line releases it as text. Released
lines are cut by size first. The printed key states that an input is an array, by the offset 0.

## Cost

A text whose first line starts like an array, and pauses within that line after a whole element, is read as an array.

## Test

The suite `PipeReaderTest` in `tests/unit/cli/batch_reader_test.cpp`.
