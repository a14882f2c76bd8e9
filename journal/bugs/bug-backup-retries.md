# Backups gave up on transient S3 errors

**Found by** an independent tester (a model) of external services.

**How it showed.** With `--retry-timeout 2m`, a backup failed after 10 s of `SlowDown`, and at once after
`ThrottlingException` or `OperationAborted`.

**Cause.** Listings, manifests and removals had a fixed timeout, a listing restarted at its first page, and errors were
classified almost only by status.

**Fix.** Every request takes `--retry-timeout`, each page is retried by itself, and the codes for throttling, contention and
damage in transit count as transient.

**Cost.** A wrong endpoint is retried for the whole timeout, with a warning for each attempt.

**Test.** `tests/cluster/test_backup_s3_errors.py`.
