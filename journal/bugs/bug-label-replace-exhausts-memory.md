# Nested `label_replace` calls took gigabytes

Found by an independent tester (a model) of the limits, with a query of 3.7 kB that reads no line.

## Cause

Only one replaced value was limited, to 64 MiB. Each level of the expression held its own copies of the key, and none was charged.

## Fix

A replacement is charged before each group is appended, and every operator for the key that it is processing. Operations on keys
check for cancellation, and an error message shortens the key that it names.

## Test

`EvaluationLimitTest`.
