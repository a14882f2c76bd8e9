# A line that quoted compressed bytes was unpacked, stalled a pipe or ended it

**Found by** an independent tester (a model), on real processes.

**How it showed.** A line with a gzip request body became three rows, one of them another service's event. After a line with the first 200 bytes of such a body, a live pipe
stored nothing more. A line with an xz header failed the command, whereas lz4 and zip files after text were stored as garbage with exit code 0.

**Cause.** `insert` searched every byte of text for a header, and waited without a limit until the decompressor could decide.

**Fix.** Only a line's first byte can start a stream. Whoever controls those bytes can already write any line. An undecided
header becomes text once a second has passed and a clean line of text has followed it. Other compressed data is reported by
[one rule](bug-joined-file-hidden-by-later-text.md). A node no longer searches the batches of `insert`.

**Options.** Removing the search altogether would make the documented `cat app.log* | wintrail insert` store garbage or fail. A timeout alone would take a slow `ssh` pipe
for text.

**Cost.** A compressed file after a file without a final newline is now refused. If more text follows, it may be a quotation, so it is stored as text. The run then
fails at its end. A live pipe no longer stops for under a megabyte of xz data.

**A regression of the first fix.** It took a stream for a quotation if a blank, a tab, a quote or a line feed followed it, even at the start of a line, and reported no small file
between two texts. A second tester (a model) showed that `cat a.log b.gz c.log` then lost the lines of `b.gz` with exit code 0, in nine of nine cases. No byte after a stream
decides any more.

**Tests.** `BatchReaderTest.DecompressesAFileWhateverTheNextOneStartsWith`, `test_gzip_file_between_an_unfinished_line_and_more_text_fails_the_run_at_its_end`, `BatchReaderTest.LineThatQuotesAStreamIsUnchanged`, `PipeReaderTest.LinesAfterAQuotedPartOfAStreamNeedNoMoreInput` and `test_quoted_header_does_not_stop_a_live_pipe`.
