# The documented JavaScript SDK setup lost records at shutdown

**Found by** an independent tester (a model), on real processes.

**How it showed.** With a `forceFlush()` pending, `shutdown()` returned at once, and 19 of 101 records were never sent.

**Cause.** The SDK's processor ignores a flush while another is pending, and exports nothing after its shutdown. By reading, the documented exporter also halved and resent a
batch that got 409, which stores lines twice.

**Fix.** The page's processor runs flushes and the shutdown in sequence. Its exporter reports a 409 as a failure.

**Test.** `test_sdk_setup_sends_each_record_once_before_shutdown_returns`.
