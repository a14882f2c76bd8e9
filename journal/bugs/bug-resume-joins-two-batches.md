# A resumed `insert` joined two batches

Found by the fuzzer of an independent tester (a model) of the clients, with text in braces and batches of 50 bytes. 5 of 160 runs stored a line twice.

## Cause

A cut by size retreats to the start of an unfinished block, so that batch and the next can fit into one. If the key listed only the second cut,
the resumed run sent them as one batch.

## Fix

The key lists the cut between any two batches that fit into one. Listing it only before a cut by time left 10 or more failures in 323 runs.

## Cost

Such cuts count towards the 100 after which no key is printed.

## Test

`test_resumed_run_repeats_a_cut_by_size_before_a_flushed_block` in `tests/cluster/test_insert_inputs.py`.
