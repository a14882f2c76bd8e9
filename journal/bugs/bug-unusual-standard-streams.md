# The command line assumed open and blocking standard streams

**Found by** an independent tester (a model), on real processes.

**How it showed.** `wintrail insert <&-` never exited. `wintrail query --all` exited with 1 if its output was a non-blocking pipe.

**Cause.** The event loop's first descriptor became descriptor 0. stdio takes `EAGAIN` for an error.

**Fix.** Every command first opens `/dev/null` for writing on each closed standard descriptor, so reading fails as it does for `cat`. Output and diagnostics wait in `poll`.

**Tests.** `test_closed_standard_input_is_an_error` and `test_export_waits_for_a_non_blocking_pipe`.
