# An indented object after irregular input was stored as lines of text

Found by an independent tester (a model) of the clients, who compared `insert` with one request for 1,152 random irregular inputs. Nine differed. In three,
[a pause had made the first line an array](bug-pause-splits-shortened-array.md).

## Open: after an array

**Cause.** `decode_lines` read no joined or unindented object once it had split an array, although other lines may follow the array.

**Attempt.** `4ca1b99` read them there too, and was undone. It gave such a body other rows under the same key. An independent tester (a model) of that change lost 60 of 240 acknowledged events when a partly stored
batch was retried across an upgrade from `273ea48`. Text rows keep every byte, so the old bug is the lesser one. A safe fix needs a new key suffix, with the old way among the former decodings.

**Test.** `LineDecoder.JoinedObjectsAfterAnArrayAreEvents` is expected to fail.

## Open: after a line such as `{"message":`

**Cause.** `insert` takes the object for that line's value. If both exceed `--batch-size`, it finds the whole invalid, and cuts it like text.

**Attempt.** Ending the batch after the first line of such a block passed the test. It was not kept, because it also moves the cut in every long block of text in braces. A run that
is repeated across the client's upgrade would then have other keys, and store lines twice. With the default size, the bug needs an object of 8 MiB.

**Test.** `BatchReaderTest.LongObjectAfterALineThatEndsBeforeAValueIsNotCut` is expected to fail.
