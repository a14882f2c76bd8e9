# An indented object after irregular input was stored as lines of text

Found by an independent tester (a model) of the clients, who compared `insert` with one request for 1,152 random irregular inputs. Nine differed. In three,
[a pause had made the first line an array](bug-pause-splits-shortened-array.md).

## Fixed: after an array

**Cause.** `decode_lines` read no joined or unindented object once it had split an array, although other lines may follow the array.

**Fix.** It reads them there too, as it does when `insert` has split the array. Such a body already has the key of a repair.

**Test.** `LineDecoder.JoinedObjectsAfterAnArrayAreEvents`.

## Open: after a line such as `{"message":`

**Cause.** `insert` takes the object for that line's value. If both exceed `--batch-size`, it finds the whole invalid, and cuts it like text.

**Attempt.** Ending the batch after the first line of such a block passed the test. It was not kept, because it also moves the cut in every long block of text in braces. A run that
is repeated across the client's upgrade would then have other keys, and store lines twice. With the default size, the bug needs an object of 8 MiB.

**Test.** `BatchReaderTest.LongObjectAfterALineThatEndsBeforeAValueIsNotCut` is expected to fail.
