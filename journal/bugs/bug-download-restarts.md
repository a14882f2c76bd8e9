# `verify-backup` called an intact object unreadable after two cuts

An independent tester (a model) of the operator's tools inferred it from the code, and the test reproduced it.

**Cause.** A download from S3 started again at its first byte, and `--retry-timeout` counted from its first failure. So a link that was cut more often than
an object took to arrive failed a verification or a restore.

**Fix.** A download continues at its offset, and each received byte restarts the timeout. The checksum still covers the whole object.

A tester of the first version saw that libcurl's own resumption drops the body of an error, so that a transient 400 was fatal, and refuses a server that ignores `Range`.

**Cost.** None.

**Tests.** `test_download_that_is_cut_continues_at_its_offset` and `test_resumed_download_survives_a_transient_error_and_a_whole_response`.
