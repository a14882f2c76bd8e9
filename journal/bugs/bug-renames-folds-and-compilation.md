# Four small faults of the pipeline

**Found by** an independent tester (a model) of queries, as leads.

| How it showed | Cause | Fix | Test |
|---|---|---|---|
| `unwrap` of a JSON null got 400 after a rename | The new label had lost the type | It keeps it | `RenamedNullHasNoSample` |
| A field `service·name` was the `service_name` for stages, but not for selectors | Only stages fold names | No folded name is a built-in one | `AFieldThatFoldsToABuiltInNameDoesNotReplaceIt` |
| Planning 60 expressions like `\pL{50}` took 5 s, also after the timeout | Only each expression was bounded | Their instructions together are | `CompilationIsBounded` |
| `regexReplaceAll` on 20 MB took 3 to 7 times as long as in `1eb9553` | Each match analysed the expression and read the CPU clock | Both are remembered | `AnExpressionIsAnalyzedOnceForAllMatchesInALongLine`, `ManyMatchesInALongLineReadTheCpuTimeOnceAMillisecond` |
