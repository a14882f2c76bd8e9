# A shorter or overlapping run of `insert` under one key stored lines twice

Found by an independent tester (a model) of the clients. A second run that ended after 400 of 1,000 lines stored those again, and a third the other
600. Two runs at the same time stored 1,500 lines for 900.

**Cause.** At the end of its input, a run sent the prefix of a recorded batch as a new one. And it read the `BatchLog` only at its start.

**Fix.** A prefix is an error. To tell it from another input with the same first line, a record has checksums of its first 16 lines, and then of
groups that grow by an eighth. A run reads the new records before each cut, and appends its own under the same file lock.

**Cost.** A record grows by up to 1 kB. A shorter input under the same key is also refused if it differs only in its last, incomplete group of lines.

**Test.** `test_second_run_with_a_prefix_of_the_pipe_stores_nothing` and `test_overlapping_runs_with_one_key_store_a_pipe_once`.
