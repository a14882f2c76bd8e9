# After `line_format`, an alias of the message hid a parsed `msg`

**Found by** an independent tester (a model), on real processes, before the release.

**How it showed.** `| json | line_format "{{.log}}" | logfmt | msg="boom"` found a pushed line, but not the same line sent as an event.

**Cause.** `line_format` turned the aliases `msg`, `message` and `log` into ordinary labels, which a later parser does not replace.

**Fix.** Only the event's own key becomes an ordinary label. An event of 0.4.0 does not record its key, so all three stay replaceable.

**Test.** `EventLabelsTest.ParserAfterLineFormatReplacesAMessageAlias`.
