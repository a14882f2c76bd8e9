# An array with one irregular element was still stored as text

Found by an independent tester (a model) of the clients; unbalanced quotes and braces were a known issue. 100 events became one or
two text rows, with exit code 0 and no warning.

## Cause

`JsonArraySplitter` needed the exact start `[{"`. And it took the input for text as soon as it lost an element's end: after
unbalanced quotes and braces, a line break in a string, or a missing comma.

## Fix

Other objects and `null` may precede the first event. Allowing any value split lines such as `["tag",1,{"a":1}]`, as a tester showed.
 After a fault, the splitter holds the input until it can tell text from a broken
array. An input that ends like an array of objects, or that still has `},{"` after half a MiB, is refused with the fault's line.
Guessing the element's end from the next `},{"` was rejected, because a message may quote an array.

## Cost

A text whose first line is a broken array of objects, and that also meets either condition, is refused.

## A pause within such an array

A tester's lead was that a pause after the fault made the input text. The splitter now holds it if its last line ends in `},`, or if the array began
on a line of its own and the last line starts like JSON. A text with that shape waits for its next other line. A pause after any other line still
releases text: those bytes equal a log whose first line is a shortened array, and `tail -f` must not wait.

## Test

`test_array_with_an_element_without_a_recognisable_end_is_refused` and `test_first_element_need_not_be_an_event` in
`tests/cluster/test_insert_inputs.py`, and `PipeReaderTest.BrokenArrayIsRefusedAfterAPauseBetweenItsLines`.
