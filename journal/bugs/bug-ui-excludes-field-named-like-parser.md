# The web UI's exclusion of a field named `json` filtered the wrong lines

**Found by** an independent tester (a model) of the clients.

**How it showed.** `≠` on `json=true` kept those lines, and hid others whose message contained `true`.

**Cause.** `| json!="true"` is the parser and a line filter. The same holds for `logfmt`, `unpack` and `decolorize`, and for `!~`.

**Fix.** The page puts such a comparison in parentheses.

**Cost.** None.

**Test.** `test_exclusion_of_a_field_that_is_named_like_a_parser`.
