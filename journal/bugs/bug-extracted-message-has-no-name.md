# A filter on `message_extracted` saw no label

**Found by** an independent tester (a model) of queries.

**How it showed.** After `| json`, the web UI's `=` on `message_extracted` found no line, and `!=` matched all of them.

**Cause.** A native line shows the parsed labels `message` and `timestamp` with that suffix, but a query knew them only without it.

**Fix.** Both names work in the native dialect, at no cost to other names. Another tester (a model) showed that `without`, and an outer `by`, still
ignored it, and that `by` a folded name too (`EveryGroupingKnowsTheOtherSpellingsOfALabel`).

**Test.** `AParsedLabelHasTheNameThatItsLineShows`.
