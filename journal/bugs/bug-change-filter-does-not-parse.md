# The filter of a field value was a syntax error

Found by an independent tester (a model), with the field `timeout_µs`.

**Cause.** The filter had the bare name, in which the lexer refuses some non-ASCII characters.

**Fix.** Every non-ASCII name is quoted.

**Test.** `test_the_share_of_a_value_covers_all_lines_of_a_change_that_starts_with_a_burst` runs such a filter.
