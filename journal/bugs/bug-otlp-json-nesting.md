# One nested OTLP/JSON value failed its batch

Found by an independent tester (a model) of the clients. A value of 23 maps got 400, although 32 are allowed.

## Cause

Each map takes four levels of JSON, and the limit of 100 levels applied to the envelope.

## Fix

The envelope's limit has room for 32 maps.

Another tester then showed the same loss at 33 levels. No depth fails a batch now: a container below 32 levels is kept as a string, in the request's
own encoding, which needs no recursion. The first version still failed at 5,000 levels if `logRecords` preceded `scope`, because the list was skipped recursively.

## Cost

A reader must decode what lies below 32 levels.

## Test

`test_otlp_json_value_may_nest_32_maps` and `test_deeper_otlp_value_is_kept_as_a_string` in `tests/cluster/test_insert_inputs.py`.
