# A backup reused files that a lifecycle rule had archived

**Found by** an independent tester (a model) who compared the S3 client with the service's documentation.

**How it showed.** The backup succeeded and could not be read. `verify-backup` and `backup --verify` exited with the code for a bad token.

**Cause.** The listing dropped the storage class, and `InvalidObjectState` counted as a refusal of the credentials.

**Fix.** A backup does not reuse a file in `GLACIER` or `DEEP_ARCHIVE`, and a backup's file with that error counts as unreadable. Omitting archived objects from every listing was rejected: `--keep` must remove them,
and a restore must accept one that has been made readable. The error stays `kForbidden` for tiered parts, where "damaged" would invite consent to their loss.

**Cost.** Archived files are copied again. A listing does not show the archive tiers of Intelligent-Tiering, so only `--verify` finds those.

**Test.** `test_archived_file_is_copied_again` in `tests/cluster/test_backup_s3_errors.py`.
