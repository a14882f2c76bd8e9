# A transient S3 error with an interrupted body ended `verify-backup`

**Found by** an independent tester (a model) of the backup tools.

**Cause.** Only the code in the body tells a transient 400, such as `RequestTimeout`, from a final one. A body that was cut has none, and counted as final. A cut 404 likewise counted as a missing object.

**Fix.** An error response whose transfer failed before its code could be read is retried, unless its status is 401 or 403. So is one with incomplete XML, since a response without a length ends like a complete one.

**Cost.** A final error whose body is always cut is reported only after `--retry-timeout`.

**Test.** `test_error_response_that_is_cut_before_its_code_is_retried`.

**The rest** is in [bug-cut-s3-response.md](bug-cut-s3-response.md).
