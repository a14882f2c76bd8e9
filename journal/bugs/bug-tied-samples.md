# Samples with equal timestamps had no fixed order

Found by an independent tester (a model) of the queries. `last_over_time` changed between runs, or took the wrong line of one
push. `rate_counter` reported a reset that never happened.

## Cause

A tie went to whichever sample was accumulated last, which depends on slices, caches, merges, the order of replies, and whether
columns could parse a line. `rate_counter` sorted ties by value.

## Fix

On a shard, each sample carries its block and its location in the part. The shard orders by them and leaves them out of its
reply, so the message is unchanged. The gateway merges replies in the order of their shards.

## Cost

These three functions read the block column. On a shard, a sample of `rate_counter` takes about 6 bytes more, and 32 while its
step is sorted. Ties stay arbitrary until a rolling upgrade has finished.

## Test

`TiedSamplesTest`, and `tests/cluster/test_query_edge_cases.py`.
