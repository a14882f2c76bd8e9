# Text after a joined xz or bzip2 file hid it

**Found by** an independent tester (a model), on real processes, before the release.

**How it showed.** `cat app.log app.log.1.xz other.log` got status 200, or exit code 0 from `insert`, and the compressed lines were stored as garbage. Release 0.4.0 refused it.

**Cause.** The fix for [quoted streams](bug-quoted-stream-misread.md) judged a header by the text around it, and later lines outvoted the file. It was the second
regression of these heuristics. Two tests had been changed to match them.

**Fix.** In `insert`, a header that was not decompressed always fails the run, unless its stream decompresses to binary data. The text around it decides only whether
the run fails at once or at its end. A node refuses what 0.4.0 refused. NUL padding before a gzip or zstd file no longer prevents its decompression.

**Options.** Requiring a stream to decompress to text would miss a file that a batch has cut, or from which a NUL after a line feed was omitted, and would need four more decoders.

**Cost.** A log that quotes a header is stored whole, but `insert` exits with 2. A request that quotes a whole xz or bzip2 header gets 400, as in 0.4.0.

**Tests.** `test_text_after_a_file_within_a_line_does_not_hide_it`, `IrregularInput.NoTextAroundAHeaderHidesIt`, `BatchReaderTest.DecompressesAFileAfterPadding`, and the
restored `BinaryFormat.CompressedDataAfterTextIsRefusedUnlessItOnlyQuotesAHeader`.
