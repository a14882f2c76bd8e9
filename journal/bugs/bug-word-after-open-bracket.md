# A word after an escape in truncated JSON

`--word` decoded the escapes of unclosed JSON after other text only if its first string began like a value. That guess kept
`msg="expected [" user=CORP\nbob` from matching `bob`, and missed `args=["","id\nbob`.

Counting the quotes before the bracket decides most such lines, but not `msg="args=[" run\nbob`. A miss is worse than a further line in a search, so the
search now decodes everything after an unclosed `["` or `{"`, up to the first invalid escape, and searches the raw text too. Such matches count as ambiguous, so a
deletion spares them without `--ambiguous-escapes`. The id index needed no change, since it looks up an id with each escape letter whatever precedes it.
