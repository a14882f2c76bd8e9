# A selector missed a service label of over 1,024 bytes

Found by an independent tester (a model) of the queries. `{service_name="<1,025 bytes>"}` returned nothing. The line also matched
the name of the service that it is stored under, and was counted there.

## Cause

Ingest writes no alias row for such a label, and queries took a part without alias rows to have no label that differs from its
service.

## Fix

A selector with such a value asks every shard. The first query that needs a granule's service labels compares them with its
services, and the result stays with the cached index page. Writing alias rows for long labels would have left stored parts wrong.

The first attempt took every differing field for an alias. Another tester (a model) showed that a merge then hid lines of format
version 1, which have no alias rows, from both selectors. A short field now counts only if the part has its alias row in the same
block or an earlier one. Otherwise it is the label `service_name_extracted`, as in 0.1.0, for columns and for stages alike. That costs an index
lookup for each alias that a scan meets in a part.

## Cost

For streams with a `service` or `service_name` label, a count by service reads one column of each granule whose index page was
not cached. A part with alias rows is now counted from the index, except for the granules that have an alias.

## Test

`ServiceShortcutTest`.
