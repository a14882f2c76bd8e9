# `insert` cut an object at a blank line

Found by an independent tester (a model) of the clients. An object with a blank or unindented line, or after a byte-order mark,
became text rows if a batch ended within it.

## Cause

The client recognised only indented lines after an exact `{`, whereas a node accepts all three forms.

## Fix

It also continues over blank lines, members, literals and closing square brackets, if the object starts with a key.

## Cost

None.

## Test

`PipeReaderTest.ObjectWithBlankOrUnindentedLinesIsNotCut`.
