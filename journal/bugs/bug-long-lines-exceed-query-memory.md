# Searches of long lines took gigabytes beyond `--total-query-memory`

**Found by** an independent tester (a model) of queries.

**How it showed.** Sixteen searches of eight lines of 60 MB took over 3.5 GB on a node with 32 threads, and none was refused.

**Cause.** Each worker decoded a granule into buffers that no query was charged for, and kept them.

**Fix.** A worker that opens a granule of 8 MiB or more waits for a budget of the node, and frees its buffers afterwards. The parsers no longer keep a
buffer for each thread either.

**Failed attempt.** The first fix refused a query beyond the node's total, and ran its slices one at a time. Another tester (a model) showed that a lone
query of many shards then refused itself, and that one such line made a whole scan five times slower.

**Within the total.** That budget, half of `--total-query-memory`, came on top of the total, which narrowed the promise of 1 GiB for all queries. It is now a
quarter, and counts against the total, so a decode gets 503 if that is full (`DecodingALongLineCountsAgainstTheMemoryOfAllQueries`). Fewer workers then hold what
stages make of such lines, so a lone query stays below the total. Two lines of 60 MB are decoded at a time instead of five.

**Cost.** A waiting worker does no other work until a decode has ended.

**Test.** `ALongLineWaitsForTheBudgetButIsReadableBeyondIt`.
