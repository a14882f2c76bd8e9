# The documented Elasticsearch client dropped a batch 12 s into an outage

Found by an independent tester (a model) of the recent client fixes. Its 100,000 retries were used up.

## Cause

The client repeats a 503 without a pause and ignores `Retry-After`.

## Fix

The documented setting is `maxRetries: Number.MAX_SAFE_INTEGER`. The client refuses `Infinity`.

## Cost

Existing programs must change it. During an outage, the client still sends thousands of requests a second.

## Test

`test_elasticsearch_client_never_runs_out_of_retries` in `tests/clients/test_shippers.py`.
