# `detected_fields` took ten times the query memory

**Found by** an independent tester (a model) of limits.

**How it showed.** Three requests over 500 lines of 20,000 distinct keys took gigabytes.

**Cause.** Every key got a map entry and two sets, uncharged, and `limit` applied afterwards.

**Fix.** Only the first `limit` names are kept, and they count against the query's memory. The response is built on a worker, as is
that of `detected_labels`. `series` keeps the charges of all its selectors until it has been sent.

**Cost.** None.

**Test.** `test_detected_fields_keep_only_the_first_names` in `tests/cluster/test_query_metadata.py`.

**Long lines.** A lead of an independent tester (a model) was that a lone request is refused beside lines of 14 MB. It got 400 for the query's memory, also in
`1eb9553`; a 503 did not repeat with up to 36 shards. The sample held lines of over 1 MiB, which the endpoint then ignored. Replicas now leave out their text
(`test_detected_fields_leave_out_long_lines_that_exceed_the_query_memory`).
