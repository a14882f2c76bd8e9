# `query -C` omitted neighbours that were over a day away

Found by an independent tester (a model) of the clients, with a daily job's lines.

## Cause

The client searched 24 hours on each side of a match.

## Fix

It searches all times, but the earlier ones only if the previous 24 hours have too few lines. A tester showed that such a range reads every shard.

## Cost

A match at either end of a service's lines reads that service's index in every part on that side.

## Test

`test_context_reaches_lines_that_are_days_away` in `tests/cluster/test_exports.py`.
