# A deletion took a quoted text between two pairs of brackets for JSON

**Found by** a model that saw a case disappear from a test; then reproduced on real processes.

**How it showed.** `admin delete --word bob` deleted `[2027-01-08 10:00:00] "CORP\nbob" [200]`, which names `nbob`. A search also returned `["main"] "CORP\nbob`.

**Cause.** JSON text is recognised by a regular expression of tokens between brackets, which cannot count them.

**Fix.** The decoder counts the brackets of a match, and leaves a string alone if all of them have closed. After a comma it decodes again, since a runtime that
splits long lines cuts off the outer brackets. Requiring a comma or a bracket before each string would have hidden words in Go's `["a" "b\nbob"]`.

**Wrong guess.** The first fix left every such string alone. An independent tester (a model) showed that it then missed words in one with JSON text or a `\u` escape.
Those are decoded again, by the rule for logfmt values.

**Cost.** One more pass over the text between strings.

**Test.** The case `closed-bracket` in `tests/cluster/test_word_search.py`, which has the dropped case again.
