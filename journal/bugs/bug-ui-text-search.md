# The web UI's search missed services, levels and ids after colour codes

Found by an independent tester (a model) of the web UI in Chromium. Typing a service's name found 0 of its 6,260 lines, and `error` 0 of
1,760. An id directly after a colour code, or after a `\u` escape in an array, was not found.

## Cause

`any_field()` reads the message and the stored fields, and the service and the level are neither. LogQL has no `or` between a line
filter and a label filter. The id search used only `\b`, and a colour code ends in a letter.

## Fix

The page sends `any_field("text", service, level)`, which the scan decides from each granule's services and levels. The plain form
keeps its meaning, because it selects what `--word` deletes. If a replica of an older release refuses the new form, the page searches
the fields and says so. The id search has the command line's alternative for control sequences.

## Cost

An id search from the page lists the services and levels in each part's index, and scans a part in which one of them has the id.

## Test

The first three tests of `tests/ui/test_filters.py`, and `draw_edge_stage` in `tests/unit/query/scan_property_test.cpp`.
