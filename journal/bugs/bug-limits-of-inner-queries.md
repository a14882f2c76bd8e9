# Query limits applied to the wrong amounts

**Found by** an independent tester (a model) of queries.

| How it showed | Cause | Fix | Test |
|---|---|---|---|
| `index/stats`, `detected_labels` and volumes by label got 400 on 210,000 streams | `--max-series` limited their inner query | Only memory does | `test_totals_of_more_streams_than_an_answer_may_have` |
| A `series` request took 32 times the time and memory limits | Each selector had its own | They share the deadline, and the union is charged to the first | `test_selectors_of_a_series_request_share_one_memory_limit` |
| After a deletion, a cursor after 700,000 tied lines got 400 | The search keeps a location for each passed line | Those count only against the node's total | `PassedTiedLinesDoNotCountAgainstTheQuerysMemory` |

**Cost.** A `series` request sorts its union after each selector.
