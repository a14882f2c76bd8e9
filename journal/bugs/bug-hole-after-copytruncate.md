# The hole of a truncated log file was read as text

**Found by** an independent tester (a model), on real processes.

**How it showed.** After logrotate's `copytruncate`, a file with a hole of 100 MiB was refused. With 20 MiB, the first event was stored as a text line of that size.

**Cause.** The NUL bytes counted as a part of the first line.

**Fix.** `insert` omits NULs before a line, also after decompression. A node removes them from the message, but keeps the line as text: as an event it could select another
shard than an attempt at release 0.4.0 did.

**Cost.** One search for NUL in the client's input.

**Tests.** `BatchReaderTest.OmitsTheHoleOfATruncatedFile` and `IrregularInput.HoleIsRemovedFromALineThatKeepsItsService`.
