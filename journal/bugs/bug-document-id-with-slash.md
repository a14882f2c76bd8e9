# A document id with a slash got 404

Found by an independent tester (a model) of the clients. `PUT /app/_doc/a%2Fb` failed, and a final slash was dropped.

## Cause

The path was decoded before it was split.

## Fix

A path with an escaped slash is routed and split as it was sent.

## Cost

None.

## Test

`test_document_id_may_contain_slashes` in `tests/cluster/test_insert_inputs.py`.
