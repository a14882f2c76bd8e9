# `toDate` with many zone names outlived its query

**Found by** an independent tester (a model) of the fix in `bug-to-date-misreads-layouts.md`, which caused it.

**How it showed.** `toDate (repeat 20000 "MST") __line__` on a 15 MB line that repeats `GMT` kept workers busy 30 s after the client had disconnected.

**Cause.** Each `MST` counted all leading capitals of the remaining text, and consumed three.

**Fix.** It reads at most six letters. The other elements that scan a run of digits or spaces consume it, fail, or leave the text inside it, where no further scan can start.

**Cost.** None.

**Test.** `StageLimitTest.ZoneNamesOfALayoutDoNotRescanTheText`.
