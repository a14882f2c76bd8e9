# Two runs of `insert` under one key stored a paused pipe twice

It was the known cost of [flushing such a pipe](bug-keyed-pipe-not-flushed.md). **It remains** for runs that share no state directory.

## Cause

A batch's key covers its body, and the second run did not know where pauses had cut the first.

## Fix

Before it sends a batch of a pipe under the user's key, the client appends its offset, size and checksums to a `BatchLog`. A later
run repeats each batch whose bytes it has too, and waits for one only if its first line matches. Other input is cut as before.
A first version skipped a last batch without a final line feed, which a tester then got stored twice.

Two attempts need no shared state. Never cutting by time [held back a quiet pipe](bug-keyed-pipe-not-flushed.md). A key for each line, tried with `--batch-size 1`, stored 300 lines once
through two runs with separate state directories, where the default stored them twice. But it carried 60 lines a second, and 8 without timestamps. Sending many such keys in one request
would add 16 bytes for each line to the shards' index.

Rejected without being built:

- Asking the shards for the keys of all prefixes of a batch. That fails when the second run pauses earlier than the first, since it
  cannot compute the key of lines that it has not read.
- Keeping the cuts in the cluster. A shard records a key only with rows, so this needs a new kind of record, and an endpoint that reads it with the right to insert.
- Keys without the body. Another input under the same key would be acknowledged and dropped.

## Cost

About 80 bytes in `~/.local/state/wintrail` for each batch, for two hours. The log is not synced, so a power cut can lose its end.
Another input with the same key and first line waits until it has as many bytes as the recorded batch, or ends.

## Test

`test_two_runs_with_one_key_store_a_paused_pipe_once` in `tests/cluster/test_insert_inputs.py`.
`test_runs_on_two_machines_with_one_key_store_a_paused_pipe_once` is expected to fail.
