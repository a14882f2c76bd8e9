# `--keep 010` kept eight backups

Found by an independent tester (a model) of the operator's tools.

**Cause.** CLI11 parses every integer in the base that its prefix suggests.

**Fix.** Every integer option of every command drops leading zeros first. That costs nothing, but a script that relied on octal now gets the decimal value.

**Test.** `test_count_with_a_leading_zero_is_decimal`.
