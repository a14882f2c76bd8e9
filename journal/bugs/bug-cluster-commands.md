# `cluster up` failed after a removal, and `add-node` gave out a name twice

**Found by** independent testers (models) of administration.

**How it showed.** A node that had been removed while it was dead made the next `cluster up` stop the cluster. Simultaneous `add-node`
commands overwrote each other's directories.

**Cause.** `up` searched only the last two log lines for the removal. Nothing locked the configuration directory.

**Fix.** `up` searches the log of the last run. Every command that edits a configuration locks it first.

**Cost.** None.

**Test.** `tests/cluster/test_interrupted_operations.py`.
