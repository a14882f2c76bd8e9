# A line that quoted compressed bytes was unpacked, stalled a pipe or ended it

**Found by** an independent tester (a model), on real processes.

**How it showed.** A line with a gzip request body became three rows, one of them another service's event. After a line with the first 200 bytes of such a body, a live pipe
stored nothing more. A line with an xz header failed the command, whereas lz4 and zip files after text were stored as garbage with exit code 0.

**Cause.** `insert` searched every byte of text for a header, and waited without a limit until the decompressor could decide.

**Fix.** Only a line's first byte can start a stream, and not if the rest of a line follows the stream. Whoever controls those bytes can already write any line. An undecided
header becomes text once a second has passed and a clean line of text has followed it. Another compressed file is reported only if binary data follows its header: a
megabyte in a live pipe, or less where the input is complete. A node no longer searches the batches of `insert`, and refuses fewer bodies than before.

**Options.** Removing the search altogether would make the documented `cat app.log* | wintrail insert` store garbage or fail. A timeout alone would take a slow `ssh` pipe
for text.

**Cost.** A compressed file after a file without a final newline is now refused. If it is small and more text follows, it counts as a quotation, and gets only the warning for
invalid UTF-8. A live pipe no longer stops for under a megabyte of xz data.

**Tests.** `BatchReaderTest.LineThatQuotesAStreamIsUnchanged`, `PipeReaderTest.LinesAfterAQuotedPartOfAStreamNeedNoMoreInput` and `IrregularInput.QuotedHeaderIsNoJoinedFile`.
