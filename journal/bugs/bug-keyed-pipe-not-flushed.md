# `insert --idempotency-key` held back the lines of a slow pipe

Found by a review (by a model) of the fix in [bug-resumed-insert-duplicates.md](bug-resumed-insert-duplicates.md). Lines
waited for a full batch of 8 MiB, which a quiet `tail -f` never delivers.

## Cause

That fix disabled cuts by time under any key.

## Fix

The printed key also lists the cuts by time and the end of the last batch sent. A resumed run cuts by time only after that
offset. Under a key, a pipe that delivers 256 KiB in a flush interval is still cut only by size.

## Cost

Two runs under a key of the user's own duplicate lines if a pipe pauses, as before that fix, and the first flush warns of it.
A batch's key covers its body, so a run that knows only the key cannot both deliver at once and repeat unknown cuts.

## Test

`test_slow_pipe_with_a_key_is_flushed_and_resumed` in `tests/cluster/test_insert_inputs.py`.
