# One other line turned pages of events into text

Found by an independent tester (a model) of the clients. Two arrays of 50 events and a line `null` became three text rows. An input of only `[]` was
stored as a line.

**Cause.** `JsonArraySplitter` took any later line that is no array as proof of text, and skipped an empty array only beside a full one.

**Fix.** A line of well-formed objects is a page if the next line is an array, an object or `null`. After another line, each line that is a whole
array of objects is still split. Only empty arrays give no row. One array before a line of text stays text, as `bug-text-rewritten-as-array.md`
requires.

**Cost.** A text whose first two lines are arrays of objects is split.

**Test.** `BatchReaderTest.PagesAreSplitAroundOtherLines` and `test_empty_array_is_skipped_among_arrays_and_kept_in_text`.

**Regression.** A second tester showed that a truncated page after `null` was stored as text, and that the complete input then repeated the earlier pages. It is now
an error, even before its first key (`LaterPageIsRefusedWhereverItIsTruncated`).
An input that ends before the first key of its first array is still text, and so is the rest of it in a run that resumes by the printed key.
