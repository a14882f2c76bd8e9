# rsyslog discarded a backlog of wide lines

Found by an independent tester (a model) of the clients. After an outage its batches got 413, which it ignores.

## Cause

The documented configuration left `maxbytes` at 100 MB, above the limit of 64 MiB.

## Fix

It sets `maxbytes="8m"`.

## Cost

Existing configurations must add the setting.

## Test

`test_rsyslog_divides_a_backlog_of_wide_lines` in `tests/clients/test_shippers.py`.
