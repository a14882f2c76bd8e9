# rsyslog discarded a backlog of wide lines

Found by an independent tester (a model) of the clients. After an outage its batches got 413, which it ignores.

## Cause

The documented configuration left `maxbytes` at 100 MB, above the limit of 64 MiB.

## Fix

It sets `maxbytes="8m"`.

## Cost

Existing configurations must add the setting.

## Test

The tester's scenario was rerun with rsyslog, and stored every line. `tests/clients/rsyslog.conf` has the setting, but no
test sends such a backlog.
