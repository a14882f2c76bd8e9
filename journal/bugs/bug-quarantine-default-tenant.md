# `export-quarantine --tenant default` printed nothing

**Found by** an independent tester (a model) of replication, as a lead; then reproduced.

**How it showed.** The command exited with 0, and asked for `--tenant ''`.

**Cause.** Stored rows of the default tenant have an empty name.

**Fix.** The command maps that name, as the server does.

**Cost.** None.

**Test.** `tests/cluster/test_deletion_after_give_up.py`.
