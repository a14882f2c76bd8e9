# The web UI presented incomplete results as complete

Found by an independent tester (a model) of the web UI in Chromium, partly by reading the code. With every shard missing, a partial search said
"No matching lines" and advised how to fill an empty store. The field panel showed counts that were too low for a field with over
50,000 values, and a truncated list of fields, without a notice.

## Cause

The empty state ignored `missing_shards`, and the panel ignored both it and the `truncated` of the list. For values, `truncated` meant
both that there are more than `limit` and that a shard had stopped counting.

## Fix

Each answer's coverage reaches the notice, the empty state, the end of the list and the total. The values have `counts_complete`, and
the panel shows a notice for it and for a truncated list. Each refresh of Live replaces the missing shards, so one that has returned is no longer named.

## Cost

One more field in `/api/v1/fields/NAME/values`.

## Test

`tests/ui/test_incomplete_results.py`.
