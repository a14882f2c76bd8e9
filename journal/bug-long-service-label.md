# A selector missed a service label of over 1,024 bytes

Found by an independent tester (a model) of the queries. `{service_name="<1,025 bytes>"}` returned nothing. The line also matched
the name of the service that it is stored under, and was counted there.

## Cause

Ingest writes no alias row for such a label, and queries took a part without alias rows to have no label that differs from its
service.

## Fix

A selector with such a value asks every shard. The first query that needs a granule's service labels compares them with its
services, and the result stays with the cached index page. Writing alias rows for long labels would have left stored parts wrong.

## Cost

For streams with a `service` or `service_name` label, a count by service reads one column of each granule whose index page was
not cached. A part with alias rows is now counted from the index, except for the granules that have an alias.

## Test

`ServiceShortcutTest`.
