# Checksummed uploads never finished on a slow or throttled link

**Found by** an independent tester (a model) of the backup tools, in the fix of [bug-s3-upload-checksum.md](bug-s3-upload-checksum.md).

**How it showed.** A part of over 64 MiB restarted for ever if one connection carried under 1.1 MB/s, or if the server throttled
every fourth request. `1eb9553` completed both.

**Cause.** A checksum precedes its body, so the backup reads 64 MiB and then asks the node for nothing while it uploads them. The
node's lease ended after a minute. And any failed request aborted the whole multipart upload.

**Fix.** A thread renews each lease every 15 s, whatever the store does; that also covers the long reads of `--verify`. The S3
store retries each request of an upload by itself.

**Cost.** One small request for each running job every 15 s.

**Tests.** `BackupTest.RenewsItsLeaseWhileTheStoreIsBusy`, and `test_each_request_of_a_multipart_upload_is_retried` in
`tests/cluster/test_backup_s3_errors.py`.
