# `query -C` skipped a neighbour that had a `service` label

Found by an independent tester (a model) of the clients. A line of `shop` with the attribute `service="payments"` was missing from
the context of `shop`, and appeared in that of `payments`.

## Cause

A pushed label outranks the built-in one in a selector. The client added `{service_name=...}` only if a match had such a label,
and never compared a neighbour's stored service.

## Fix

Every window is the union of both selectors, without the lines of other services. The limit of a request grows until enough remain.

## Cost

Context takes twice the requests.

## Test

`test_context_follows_the_stored_service_of_a_neighbour_with_a_service_label` in `tests/cluster/test_exports.py`.
