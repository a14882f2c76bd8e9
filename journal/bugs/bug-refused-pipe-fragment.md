# A second run stored a fragment of a refused pipe

**Found by** an independent tester (a model) of `662b8ba`, which caused it.

**How it showed.** A pipe ended within a line, and no node answered. A second run under the same key, with the complete input, stored both the fragment and the line.

**Cause.** A batch that ends within a line stayed in the `BatchLog` after its refusal, so the next run repeated it.

**Fix.** Each record names its run, and a run cancels its own record of an input's last batch if the refusal is certain. The record of another run,
which may have stored that batch, stays. So does that of an earlier batch, because a stored one may follow it. If the outcome is unknown, the next run
still repeats the batch with its fragment, since the lines before the fragment would otherwise be stored twice.

**Cost.** About 20 more bytes for each record.

**Test.** `test_second_run_stores_no_fragment_of_a_refused_pipe` and the test after it, in `tests/cluster/test_insert_inputs.py`.
