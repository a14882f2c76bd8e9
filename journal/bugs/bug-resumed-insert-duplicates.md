# A resumed `insert` stored lines twice

Found by an independent tester (a model) of the clients. It happened with a pipe that paused, a truncated gzip file and a
grown file. A second Ctrl-C printed no key.

## Cause

A batch's key covers its body, and the resumed run cut its batches elsewhere.

## Fix

With `--idempotency-key`, nothing is cut by a fault, nor [by time](bug-keyed-pipe-not-flushed.md) in the range that was sent.
The printed key lists the offsets at which inputs ended, and the next run cuts there too. The second signal prints the key.

## Cost

Each file adds an offset to the printed key.

## Test

`BatchReaderTest.RepeatableCutsIgnoreTheTimeoutUntilTheLastOffset`, and `test_printed_key_resumes_inputs_that_have_grown` in
`tests/cluster/test_insert_inputs.py`.
