# A backup counts alias rows as lines

Found by two independent testers (models) of the backup tools: 50 lines were reported as 123. **It is open, and no fix has been tried yet.**

**Cause.** `ShardImage::row_count` sums the parts' rows, and the log does not record how many of them are alias rows.
