# Surrounding lines showed another service after `keep`

Found by an independent tester (a model) of the recent client fixes. Two services had logged one message at one time,
and the query had dropped the service.

## Cause

The stored line was searched among all services, and the first candidate was taken.

## Fix

The search uses the query up to its first stage that changes labels. If several services remain, the dialog shows all
services and says so.

## Cost

None.

## Test

`test_surrounding_lines_do_not_guess_a_dropped_service` in `tests/ui/test_filters.py`.
