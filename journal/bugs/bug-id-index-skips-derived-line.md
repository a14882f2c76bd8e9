# The id index hid lines of events without a message

Found by an independent tester (a model) of the queries. `|= "failed:\\norder_48213 was"` returned nothing, although the line
had that text.

## Cause

The line of such an event is JSON text, in which an escape's letter joins the next word. The index has the words of the
unescaped fields. Reading the code found two more differences: parts of format version 1 do not index keys, and the substring
search before an `any_field` expression missed `\/` in an array.

## Fix

A token that may follow a backslash is looked up both with and without the escape, or not at all if the rest is no id. A line
filter does not use the index of a version 1 part. An expression with a slash also reads the rows that have `\/`.

## Cost

A line filter for a hex id that starts with `b` or `f` makes two lookups, and scans if the id has only 8 characters. It
also scans version 1 parts. `any_field` and label filters use the index as before.

## Test

`IdIndexShortcutTest`, and `ScanPropertyTest.ScansOfEdgeCasesAgreeWithTheStages`.
