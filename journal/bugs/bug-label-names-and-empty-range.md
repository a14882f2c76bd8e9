# Lists of labels, and the statistics of an empty range, were wrong

**Found by** an independent tester (a model) of queries.

**How it showed.** Loki's `labels` listed `service` and `level` for pushed streams, which lack them. `/api/v1/fields` listed
`message` for an empty message, unless a stage made it read lines. `index/stats` with `start == end` counted a line at time 0.

**Cause.** The listing from columns ignored the dialect, and that an empty field with a built-in name is no label. An empty range
became a window of 1 ns.

**Fix.** Both listings apply the rules of a line's labels. An empty range gets a filter that no line passes.

**Cost.** None.

**Test.** `test_listed_names_do_not_depend_on_the_pipeline` and `test_empty_range_has_no_statistics_or_volume`
in `tests/cluster/test_query_metadata.py`.
