# A click in the web UI turned a line filter into part of `drop`

**Found by** an independent tester (a model), by reading; then reproduced on real processes.

**How it showed.** In `| drop pod | zone="a" != "noise"`, a click on another zone brought back the lines with `noise`.

**Cause.** The replaced stage was removed, which left `| drop pod != "noise"`, a matcher of `pod`.

**Fix.** In a query with `drop` or `keep`, `|= ""` takes the place of a removed stage that an exclusion follows.

**Cost.** None.

**Test.** `test_replaced_filter_after_a_list_of_labels_leaves_a_line_filter_intact`.
