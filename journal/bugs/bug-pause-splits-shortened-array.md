# A pause split a text line that was a shortened array

Suspected by a model that read the client, and reproduced with real processes. A pipe began with `[{"a":1},...]` and went on with text. After a pause at the end of that line,
it was stored as the rows `{"a":1}` and `...`. Without the pause, it was stored as it was sent.

**Cause.** A first line that is a closed array is text if text follows, and an array if the input ends. A pause decided for the array.

**Fix.** A pause does not decide if an element starts with an ellipsis, which no array of events has. The line waits for the next line, the end or a stop, and then gives the
rows of a file. No batch of a file changes, so no key does. Calling it text at the pause was rejected: a second run under the key that ends after that line would split it, and store it again.

**Cost.** In a quiet pipe, such a first line waits beyond `--flush-interval`.

**It remains** for a first line that is an array without an ellipsis, or that pauses after a whole element. At the pause, the client has the same bytes whether the input will end, which makes them events, or
go on with text, which makes them text. Only waiting can tell, and that would hold back the first page of every quiet pipe of arrays. Splitting every such line would
[rewrite text files](bug-text-rewritten-as-array.md) again.

**Test.** `PipeReaderTest.PauseAfterAShortenedArrayGivesTheLinesOfAFile`. `PauseFlushesAShortenedArray` and `PauseAfterACompleteArrayGivesTheLinesOfAFile` are expected to fail.
