# A node that never started suspended a new cluster's expiry

**Found by** a model that compared the manual with the promise that lines outlive the retention by at most an eighth.

**How it showed.** A new cluster served with two of its three nodes, and no line expired.

**Cause.** The first retention is the longest among all nodes, and only a running node could report its own.

**Attempt.** In `4bf758d` the bootstrap recorded the longest retention of the nodes' configuration files, and a running node with at least that value set
the cluster's. It was undone. A longer retention on the absent node's command line no longer protected lines, and the manual promises that a new cluster drops nothing
until all nodes run.

**No fix is possible** that keeps both promises, because only the absent node knows its command line. The cluster keeps the lines. Status and an alert name the node, and
starting or removing it ends the wait.

**Test.** `test_lines_expire_only_once_every_node_has_reported_its_retention` checks the promise that is kept.
`SettingsNegotiatorTest.NewClusterHasARetentionWhileANodeIsAbsent` checks the other, and is expected to fail.
