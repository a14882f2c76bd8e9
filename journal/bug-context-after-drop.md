# `-C` showed the neighbours of another line after `| drop`

**Found by** reading the code, after a lead of an independent tester (a model) of queries.

**How it showed.** Among lines with one timestamp and message, `| host="c" | drop host` got the context of host `a`.

**Cause.** The client finds a match among the stored lines by its labels, and guessed if the query had removed those that differ.

**Fix.** The command fails, and names the cause, if another stored line could have become the match.

**Cost.** With `label_format`, any unmatched line with the time and message of a match causes that error.

**Test.** `test_context_is_refused_if_a_stage_makes_a_match_equal_to_another_line` in `tests/cluster/test_exports.py`.
