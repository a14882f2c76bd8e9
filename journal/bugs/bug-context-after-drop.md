# `-C` showed the neighbours of another line after `| drop`

**Found by** reading the code, after a lead of an independent tester (a model) of queries.

**How it showed.** Among lines with one timestamp and message, `| host="c" | drop host` got the context of host `a`.

**Cause.** The client finds a match among the stored lines by its labels, and guessed if the query had removed those that differ.

**Fix.** The command fails, and names the cause, if another stored line could have become the match.

**Failed attempt.** The first fix looked only at the kind of stage, and so refused a `label_format` that only added a label.

**Test.** `test_context_is_refused_if_a_stage_makes_a_match_equal_to_another_line` in `tests/cluster/test_exports.py`.

A later tester (a model) got the wrong context after `drop a_o`, the folded spelling of `año`. A match that has lost a label which no stage names is now refused too
(`test_context_is_refused_if_a_stage_drops_a_label_by_its_folded_name`).
That still guessed if the other line lacked the field, as a third tester (a model) showed. The client now compares folded names, as the nodes do.
It also resolves the alias of a field, which a fourth showed with `drop service_name="b"` (`test_context_is_refused_if_a_stage_drops_a_service_name_field`).
A fifth showed it with `drop timestamp`, whose label the line shows as `timestamp_raw` (`test_context_is_refused_if_a_stage_drops_a_label_that_is_shown_as_raw`).
