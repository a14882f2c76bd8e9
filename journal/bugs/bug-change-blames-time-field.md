# A comparison listed single seconds as its findings

Found by an independent tester (a model), with nginx's `time_local` in steady traffic.

**Cause.** The test for replaced values ignored each vanished value that was expected on fewer than five lines.

**Fix.** Rare values count too once the absent ones had nine tenths of the lines, which also covers counters. That alone
would still explain a burst by its second, so a field whose values are times is left out, and named.

**Test.** `test_a_time_or_a_counter_explains_nothing`.
