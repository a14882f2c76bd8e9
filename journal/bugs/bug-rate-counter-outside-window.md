# `rate_counter` depended on samples before its window

Found by an independent tester (a model) of the queries. After one reading of 2^64 - 1 or `+Inf`, later windows of a range query
were negative or NaN.

## Cause

A window's resets were the difference of two running totals, in which the large value absorbed all later ones.

## Fix

It uses the sliding summary of the other range aggregations, which never subtracts.

## Test

`CounterWindowTest`.
