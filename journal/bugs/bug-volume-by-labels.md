# `index/volume` by labels failed on a stream with trace ids

**Found by** an independent tester (a model) of queries.

**How it showed.** One stream of 210,000 lines with distinct structured metadata got 400 for the series limit.

**Cause.** The internal query had a series for each set of metadata.

**Fix.** Volumes tell only streams apart.

**Cost.** Names of structured metadata are no longer listed there.

**Test.** `test_volume_by_labels_ignores_structured_metadata` in `tests/cluster/test_query_metadata.py`.
