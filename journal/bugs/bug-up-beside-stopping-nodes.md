# `cluster up` took nodes that were shutting down for running ones

**Found by** a model that ran the command 2 s after a SIGTERM to every process.

**How it showed.** It started none of them, and timed out. With one such node it reported success, and the node then exited.

**Cause.** It looked for missing processes only once.

**Fix.** While it waits, it starts each process that it found running and that has ended since, once. The cluster is not ready while a node shuts down.

**Cost.** The command waits for such a node, usually a second or two.

**Test.** `test_up_starts_the_nodes_that_were_still_shutting_down` in `tests/cluster/test_interrupted_operations.py`.
