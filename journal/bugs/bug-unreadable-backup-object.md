# One unreadable object ended a backup's verification

**Found by** an independent tester (a model) of the backup tools.

**How it showed.** `verify-backup` stopped at the first file with a read error, and named no other damage. `backup --verify` failed
on such a file instead of copying it again.

**Cause.** Only a missing file and a wrong checksum counted as damage.

**Fix.** A read error of the repository counts as damage of that object. An error of the destination does not. Another tester
then showed the same with an S3 object that always gets status 500. That is damage once its retries have ended and the bucket still answers.

**Tests.** `BackupTest.VerificationNamesEveryUnreadableObject` and `test_object_that_the_server_cannot_read_counts_as_damaged`.
