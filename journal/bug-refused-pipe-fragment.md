# A second run stores a fragment of a refused pipe

**Found by** an independent tester (a model) of `662b8ba`, which caused it.

**How it showed.** A pipe ended within a line, and no node answered. A second run under the same key, with the complete input, stored both the fragment and the line.

**Cause.** `Uploader::record_cut` logs a batch that ends within a line, and `forget_last_cut` leaves a refused batch in the `BatchLog`.

**Not fixed yet.** The batch should leave the log if this run logged it first and its refusal is certain. `662b8ba` stays, because up to 8 MiB was stored twice without it.

**Test.** `test_second_run_stores_no_fragment_of_a_refused_pipe` is expected to fail.
