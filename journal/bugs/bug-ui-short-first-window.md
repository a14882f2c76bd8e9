# A chart invented a spike and an absence in its first sample

Found by an independent tester (a model) of the recent client fixes. A steady rate of 0.1 showed a maximum of 20 if the
time range was no multiple of the step.

## Cause

The first sample's window was shortened for every query.

## Fix

It is shortened only for a plain aggregate of one window. A rate, an absence and a calculation keep their windows, and
the page names the time to which they reach back.

## Cost

Their first sample can cover lines from less than one step before the time range.

## Test

`test_a_short_first_step_does_not_change_a_rate_or_an_absence` in `tests/ui/test_charts.py`.
