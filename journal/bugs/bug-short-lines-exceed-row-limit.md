# `insert` refuses a file of very short text lines

**Open.** Found by an independent tester (a model) of the clients.

**How it shows.** 9 MB of one-character lines under a `--service` of 41 bytes fail with "the request expands to more than 201326592 bytes of rows; send smaller batches". That batch is not stored, and the exit code is 1.
Without `--service`, or with one of one byte, the file is stored. A smaller `--batch-size` avoids the refusal.

**Cause.** `insert` cuts batches by bytes. The row of a text line takes about 26 bytes more than the line, plus its service as a stream label. So 8 MiB of lines can exceed the 192 MiB of rows of one request.

**Not fixed.** Each of these was rejected by reasoning, and not built, because it trades a refusal for duplicates or memory:

| Change | Why not |
|---|---|
| Cut by line count too | A batch's key covers its cut. A run that is repeated across the client's upgrade would store lines twice wherever the old cut was accepted, and a resumed pipe repeats only cuts by size and by time. |
| Halve a batch after 413 | The halves have new keys. A repeated run would store lines twice once `--max-request-size` is raised, or if format version 1, which has no such label, accepted the whole batch. |
| Raise the limit | It bounds a gateway's memory for one request. |

**Test.** `test_insert_stores_a_file_of_short_lines_under_a_long_service` in `tests/cluster/test_known_insert_bugs.py`, expected to fail.
