# `_doc` replaced line breaks with spaces

Found by reading (by a model). It changed a string with an unescaped line break, and a body that is not JSON.

## Cause

The decoder made the document one line by replacing every CR and LF.

## Fix

Inside a string they become escapes. A body that is no object is stored as it was sent.

## Cost

None.

## Test

`test_document_keeps_its_line_breaks` in `tests/cluster/test_insert_inputs.py`.
