# An empty alias field survived `drop` and `keep`

Found by an independent tester (a model). A line with `"service_name": ""` showed that field after either stage.

## Cause

Such a field is no label, so the renderer took it from the stored row.

## Fix

The line lists these fields beside its labels, and stages remove them in the same way.

## Cost

None.

## Test

`test_drop_and_keep_apply_to_an_empty_alias_field` in `tests/cluster/test_insert_inputs.py`.
