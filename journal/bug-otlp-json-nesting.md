# One nested OTLP/JSON value failed its batch

Found by an independent tester (a model) of the clients. A value of 23 maps got 400, although 32 are allowed.

## Cause

Each map takes four levels of JSON, and the limit of 100 levels applied to the envelope.

## Fix

The envelope's limit has room for 32 maps.

## Cost

None. A value of more than 32 levels still fails its batch.

## Test

`test_otlp_json_value_may_nest_32_maps` in `tests/cluster/test_insert_inputs.py`.
