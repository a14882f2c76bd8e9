# `series` listed streams that were never pushed

**Found by** an independent tester (a model) of the clients.

**How it showed.** One pushed stream had lines with the structured metadata `level` of `info`, `warn` and `error`. Loki's `series` listed three streams, and `index/stats` counted three.

**Cause.** `SeriesKeyBuilder` added the label `level` to every key, for the lines that have it built in. On a pushed stream, that lookup found the field.

**Fix.** It looks `level` up only where that is built in. A stream label, and the metadata in a metric query, enter the key like any other label.

**Cost.** None. The rules of earlier releases keep the old keys, so that the shards of one answer agree during an upgrade.

**Test.** `test_level_metadata_is_no_part_of_a_stream` in `tests/cluster/test_query_metadata.py`.
