# A `service_name` field was not returned

Found by an independent tester (a model) of the clients. It was missing if it equalled the service or was empty.

## Cause

The renderer dropped every stored label that repeated a built-in value, and an empty alias is no label.

## Fix

The renderer keeps a field under an alias of a built-in name, and adds the empty ones of a line.

A second tester showed that an empty field then repeated the key of a stream label. It now gets the suffix `_extracted`, like any
displaced field (`test_empty_alias_field_does_not_repeat_a_key`).

## Cost

None.

## Test

`test_field_that_equals_the_service_is_returned` in `tests/cluster/test_insert_inputs.py`.
It covers the empty field too.
