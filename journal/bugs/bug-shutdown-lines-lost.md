# `insert` lost the lines of its producer's shutdown

Found by an independent tester (a model) of the clients. systemd and Ctrl-C signal both ends of a pipe. `insert` exited with 0 at once,
and the application got `EPIPE` while it drained.

## Cause

The first signal ended the input at the bytes that the pipe held.

## Fix

It reads on until the pipe ends, for at most `--stop-timeout`. The default of 3 s fits within the 10 s after which Docker kills a process.
The documented pipe for pino sets a day. An unlimited default would ignore a signal that reaches only `insert`, as behind `tail -f`.

## Cost

Such a signal takes 3 s. With the default, a longer shutdown still loses its last lines.

## Test

`test_lines_that_a_producer_logs_after_the_signal_are_stored` in `tests/cluster/test_insert_inputs.py`.
