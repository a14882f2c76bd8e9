# `query` changed the last digit of a metric value

Found by an independent tester (a model) of the clients. It printed 25.52940400873059 for 25.529404008730594.

## Cause

The client parsed numbers with Boost.JSON, which does not round correctly, and formatted them again.

## Fix

Values stay JSON text, as those of lines do.

## Cost

None.

## Test

`QueryOutputTest.SeriesKeepEveryDigit`.
