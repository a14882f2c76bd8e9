# `insert` stored altered lines from a damaged gzip file

Found by an independent tester (a model) of the clients. One flipped bit stored 12 altered lines, and resuming with the intact file duplicated 18,663.

**Cause.** A wrong checksum was handled like a truncation, and it follows the data.

**Fix.** A compressed regular file is decompressed once before its first batch. From a pipe, the lines that were not sent yet are dropped. Its earlier
batches cannot be checked without holding the whole input.

**Cost.** A compressed file is decompressed twice. One with other bytes after its last frame stores nothing.

**Test.** `BatchReaderTest.GzipWithAWrongChecksumYieldsNoLine`.
