# `cluster up --restore-from` restored into a directory that no node used

**Found by** an independent tester (a model) of the backup tools.

**How it showed.** With `--set node-N.data_dir=PATH` for each node, the command restored into `PATH`, started the nodes on empty
directories, and exited with 3 at its timeout.

**Cause.** `restore_node` reads `data_dir` from `config.toml`, but `cluster up` always passes `--data-dir DIR/NAME` to a node.

**Fix.** When it creates a cluster from a backup, `cluster up` refuses a `data_dir` that is another directory, before it copies anything.
The setting was not made to work, because an existing cluster that has it would then start on empty directories.

**Cost.** None. Without a restore, `cluster up` still accepts and ignores the setting, as `docs/deployment.md` says. A `--set` that is first
given to the command that resumes an interrupted restore is not checked.

**Test.** `test_local_restore_refuses_a_data_dir_that_the_node_would_not_use` in `tests/cluster/test_backup.py`.
