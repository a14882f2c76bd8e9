# Ctrl-C on a pipeline stored half a line

Found by an independent tester (a model) of the fix in
[bug-interrupted-insert-skips-files.md](bug-interrupted-insert-skips-files.md). `insert` also exited with 0.

## Cause

The signal ends the producer too, and the reader saw the end of the pipe before the event loop had handled the signal.

## Fix

At the end of a pipe inside a line, the reader waits 100 ms for a signal.

## Cost

A pipe without a final newline takes 100 ms longer.

## Test

`test_signal_just_after_the_end_of_a_pipe_withholds_half_a_line` in `tests/cluster/test_insert_inputs.py`.
