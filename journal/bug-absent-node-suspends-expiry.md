# A node that never started suspended a new cluster's expiry

**Found by** a model that compared the manual with the promise that lines outlive the retention by at most an eighth.

**How it showed.** A new cluster served with two of its three nodes, and no line expired.

**Cause.** The first retention is the longest among all nodes, and only a running node could report its own.

**Fix.** The bootstrap records the longest retention of the nodes' configuration files as `planned_retention`. A running node whose own value is
at least that sets the cluster's retention. Until all nodes have run together, a longer value lengthens it, so the final value is the same as before.
`admin set-retention` prevails over all of them.

**Rejected.** Taking the longest among the running nodes would delete what the absent one is configured to keep. Taking the files' value as
it stands would ignore a flag: a shorter one for ever, and a longer one until its node starts.

**Cost.** A longer retention that only the command line of a node has does not protect lines before that node's first start. If command lines shorten
the retention on every running node, the cluster still waits for the absent one, whose file says that it keeps lines for longer.

**Tests.** `test_lines_expire_while_one_node_has_never_run`, and `NewClusterTest` in `tests/unit/coordination/settings_negotiator_test.cpp`.
