# `approx_count_distinct` without `by` had a series for each line

Found by an independent tester (a model) of the queries: 500 series of 1 instead of one of 20.

## Cause

It was rewritten with `without`, which makes every stored field a series label.

## Fix

The rewritten grouping keeps the labels of an ungrouped range aggregation.

## Test

`MetricTest.DistinctCountHasTheSeriesOfALineCount`.
