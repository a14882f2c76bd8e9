# `verify-backup` called an intact object unreadable after two cuts

An independent tester (a model) of the operator's tools inferred it from the code, and the test reproduced it.

**Cause.** A download from S3 started again at its first byte, and `--retry-timeout` counted from its first failure. So a link that was cut more often than
an object took to arrive failed a verification or a restore.

**Fix.** A download continues at its offset, and each received byte restarts the timeout. The checksum still covers the whole object.

**Cost.** After a cut, the server must support `Range`, as S3 does.

**Test.** `test_download_that_is_cut_continues_at_its_offset`.
