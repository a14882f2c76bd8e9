# A tail's history was silently cut

**Found by** an independent tester (a model) of queries.

**How it showed.** `history=50000` over lines of 1 kB returned about 32 MiB of them, with status 200.

**Cause.** The history was one page of the reader.

**Fix.** All pages are read, and count against `--query-memory`.

**Cost.** A history beyond that limit is refused.

**Test.** `test_history_is_complete_or_refused` in `tests/cluster/test_tail_completeness.py`.
