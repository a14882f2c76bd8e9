# A failed first `cluster up` deleted the user's files

**Found by** an independent tester (a model) of administration.

**How it showed.** `cluster up --data-dir DIR` failed on a port in use, and deleted the user's own `DIR/config`.

**Cause.** A missing `config/cluster.toml` counted as proof that the command had created `config`.

**Fix.** A new cluster refuses a `config` or `cluster.json` that is not empty, since it would also overwrite files there. If
writing the configuration fails, the command removes it, so that the corrected command is not refused.

**Cost.** Such a directory can no longer hold a local cluster.

**Test.** `tests/cluster/test_failed_starts.py`.

**Second fix.** Another independent tester (a model) showed that a regular file named `node-0` was still deleted. A first `up` now refuses any
entry with a process's name (`test_first_up_keeps_a_file_that_is_named_like_a_node`).
