# A resumed insert repeated lines after a flushed array or a complete object

Found by an independent tester (a model) of the recent client fixes. A pipe that began with a JSON array and paused was
stored twice. So was an indented event that lacked only its newline in the first run.

## Cause

A pause makes the reader split an array that it would pass as text if text followed at once, and the key's offsets count
split bytes. The reader took every fragment of several lines for incomplete.

## Fix

A resumed run splits a leading array whose split size is the key's first offset, and the white space after an array no
longer depends on a pause. A fragment is complete if a newline completes it.

## Cost

None.

## Test

`ResumedRunSplitsAnArrayThatAPauseHasFlushed` and `ObjectThatAnOffsetDividesIsRepeatedUnlessItLackedOnlyItsNewline` in
`tests/unit/cli/batch_reader_test.cpp`.

## A second cut in that object

A later tester's fuzzer found that a pause or the batch size could cut the repeated object again, because its opening brace was no longer in the buffer. Cuts now consider
the repeated part too. The test is `ObjectWithinWhichAnEarlierRunEndedIsNotCutAgain`.
