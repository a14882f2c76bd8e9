# A document that repeated an earlier state was dropped

Found by an independent tester (a model) of the clients. Of the documents up, down, up under one `_id`, the third got 201 and
was not stored.

## Cause

Any `_id` made the body its own key. But the id of an `index` action names an entity, whose state can recur.

## Fix

Only the id of a `create` identifies a retry: in `_bulk`, in `/INDEX/_create/ID`, and with `op_type=create`. Elasticsearch
too stores such an id once.

## Cost

A resent `index` request is stored twice, unless its timestamps identify it.

## Test

`BatchKey.IsRandomForIndexedDocumentsWithAnId`, and `test_only_the_id_of_a_created_document_identifies_a_retry` in
`tests/cluster/test_keyless_requests.py`.
