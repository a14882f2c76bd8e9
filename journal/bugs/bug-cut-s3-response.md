# A cut S3 response without a length counted as complete

**Found by** an independent tester (a model) of the backup tools. The lost backups were found by its developer (a model), who cut every other kind of response.

**How it showed.** `verify-backup` called an intact part or manifest damaged, a listing was invalid, and an error that was cut before its body was final.
Worse, a connection that ended within the header of `100 Continue` made an upload succeed. If that was the manifest's, `backup --keep 1` exited with 0 and left no backup.
By reading, a cut manifest also skipped the check that the location does not belong to a replaced cluster, whose backups `--keep` would then remove.

**Cause.** Without a length, the end of the connection ends the body. libcurl 7.88 also reports success if the connection ends within a header.

**Fix.** Each kind of response has its own evidence of completeness, and is retried without it:

| Response | Evidence |
|---|---|
| Any | The empty line after the header of a final status |
| Listing, start of a multipart upload | Complete XML |
| Error | Complete XML, text that is not XML, or `Content-Length: 0` |
| Part, manifest | The checksum. If a part is short or a manifest fails it, the listed size of that one object tells a cut from damage. |

A part resumes at its offset. If the server refuses that offset with 416, the part is damaged. Asking for the size before every download was rejected, because it would add a request to the path that works.

**Cost.** One listing for each short part or unusable manifest. An empty listing response, or an error other than 401 and 403 with neither a body nor a length, is reported only after `--retry-timeout`.

**Tests.** `test_download_without_a_length_that_is_cut_is_repeated` and the three tests after it in `tests/cluster/test_backup_s3_errors.py`.
