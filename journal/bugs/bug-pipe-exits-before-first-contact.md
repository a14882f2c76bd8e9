# The documented pino pipe exited if its node was down at the first batch

Found by an independent tester (a model) of the recent client fixes. `wintrail insert --retry-timeout 24h` exited after
2 s, and the application lost every line.

## Cause

The client gave up after 2 s until a node had answered once, whatever the retry timeout.

## Fix

An explicit `--retry-timeout` of `insert` also applies before the first answer.

## Cost

With that flag, a wrong URL gives a warning every 10 s instead of a quick failure.

## Test

`test_explicit_retry_timeout_waits_for_a_node_that_has_never_answered` in `tests/cluster/test_insert_inputs.py`.
