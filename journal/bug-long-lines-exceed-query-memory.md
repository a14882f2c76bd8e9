# Searches of long lines took gigabytes beyond `--total-query-memory`

**Found by** an independent tester (a model) of queries.

**How it showed.** Sixteen searches of eight lines of 60 MB took over 3.5 GB on a node with 32 threads, and none was refused.

**Cause.** Each worker decoded a granule into buffers that no query was charged for, and kept them.

**Fix.** A granule of 8 MiB or more counts against the node's total while it is open, and its buffers are freed afterwards. A query that has met one
runs one slice at a time. The limit of one query does not apply, because it would make a stored line unreadable. The parsers no longer keep a buffer for each thread either.

**Cost.** Concurrent searches of such lines can get 503, and each is slower.

**Test.** `ALongLineCountsAgainstTheNodesMemoryButIsReadableAlone`.
