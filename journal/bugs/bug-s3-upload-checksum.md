# S3 uploads had no checksum and no way past 5 GB

**Found by** a model that read the S3 client.

**How it showed.** With a mock that flips one bit of an upload, the backup exited with 0 and failed `verify-backup`. The size
limit was not reproduced.

**Cause.** Each file was streamed in one PUT, whose digest was unknown when the headers were sent.

**Fix.** A request's body is buffered and sent with `Content-MD5`. A file above 64 MiB takes a multipart upload.

**Cost.** 64 MiB of memory for each concurrent shard, and the time of MD5. A killed command leaves an incomplete multipart
upload.

**Test.** `test_upload_that_is_damaged_in_transit_is_repeated` in `tests/cluster/test_backup_s3_errors.py`.
