# An interrupted `insert` skipped files and succeeded

Found by an independent tester (a model) of the clients. After SIGTERM, `insert PIPE FILE` exited with 0 without reading
FILE, and stored half a line.

## Cause

The loop over the inputs ended without an error, and the reader took the signal for the end of the input.

## Fix

An unread input is an error. An incomplete line or object is withheld, and is an error too.

## Cost

None.

## Test

`test_signal_fails_the_command_if_input_remains` in `tests/cluster/test_insert_inputs.py`.
