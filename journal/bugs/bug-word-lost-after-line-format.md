# `--word` found nothing after `line_format`

**Found by** an independent tester (a model) who searched formatted JSON lines for a request id.

**How it showed.** The answer was empty, although the same query without `--word` printed the id.

**Cause.** The word's filter came last, where the message is the template's output.

**Fix.** It goes before the first `line_format`, where it can also use the id index. Directly after the selector, it would miss what `unpack` has decoded. Letting
`any_field` read parsed labels would have changed the meaning of existing queries.

**Test.** The case with `line_format` in `tests/unit/cli/query_output_test.cpp`.
