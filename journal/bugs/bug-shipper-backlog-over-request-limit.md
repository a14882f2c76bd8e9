# An outage's backlog exceeded the request limit, and shippers lost it

Found by an independent tester (a model) of the clients. After an outage of 35 s, the documented OTLP wrapper stored 188 of 700 records of 150 kB.
winston-loki stored 2,400 of 35,000 lines, and nothing ever after.

## Cause

Both send larger batches after an outage, which got 413. The wrapper dropped such a batch. winston-loki repeats its whole backlog, which only grows.

## Fix

The wrapper halves a batch after 413 or 400. Such a request has stored nothing, so the halves take new keys. winston's documented setting is now a pipe into `wintrail insert`.

winston-loki itself cannot be fixed from a node. It has no setting that bounds a request, so any limit is exceeded by a long enough outage. Storing a prefix
does not help, because it would send that prefix again, and a success would drop the rest.

A second tester found that the first settings for winston dropped an error's text, and the backlog at `process.exit`. The pipe now blocks, which stops the application during a long outage.

## Test

In `tests/clients/test_shippers.py`: `test_opentelemetry_wrapper_divides_an_oversized_backlog`, `test_documented_settings_outlast_an_outage`, and the expected failure
`test_winston_loki_divides_an_oversized_backlog`.
