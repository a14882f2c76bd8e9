# Some label names were lost in groupings under `/loki`

**Found by** an independent tester (a model) of queries.

| How it showed | Cause | Fix | Test |
|---|---|---|---|
| After `json`, `max by (région)` gave one series, and `without`, `drop` and `keep` ignored the label | A parser folds a name to `r_gion` unless the query names it, but knew only the names that stages read | A scan carries every non-ASCII name of the whole query | `ParsedNonAsciiNameWorksLikeAnAsciiOne` |
| `index/volume?targetLabels=json` was empty, and a query in parentheses failed | The endpoint appended `json != ""` to the text, which is a stage and a line filter | The filter is in parentheses, after the parsed query's text | `test_volume_takes_a_label_named_like_a_stage` |

A third difference is in [bug-without-keeps-empty-label.md](bug-without-keeps-empty-label.md).

**Cost.** One trailing field of a scan.
