# A malformed element with an unbalanced bracket changed its whole array

Found by an independent tester (a model) of the recent client fixes. An element with unescaped quotes and a `[` or `]`,
or of bare words, made the array one text row or got it refused as truncated.

## Cause

The splitter counted every bracket of a malformed element, also within its strings.

## Fix

It keeps two counts: of all brackets outside strings, and of the element's outer kind regardless of strings. The element
ends at a separator after a bracket that closes it by either count. Bare words are an element too, and an indented array
may begin with a malformed one.

## Cost

An element with an odd number of quotes and an unbalanced brace still has no recognisable end. Its array is [refused](bug-broken-array-stored-as-text.md).

## Test

`test_malformed_element_changes_only_its_own_row` and `test_malformed_first_element_of_an_indented_array` in
`tests/cluster/test_insert_inputs.py`.
