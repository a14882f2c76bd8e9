# Cluster commands wrote configurations with which no node starts

**Found by** an independent tester (a model) of the operator's tools.

**How it showed.** `refresh-credentials` copied an invalid `tokens.toml` to every node, and `cluster init --set node.retenton=1d` wrote the misspelt key. Both exited with 0, and the nodes failed only at their next start.
`add-node` and invalid values of `--set` did the same.

**Cause.** Only the processes parsed these files.

**Fix.** The commands parse the token file before they write anything, and give each assignment to the option of `wintrail node` or `wintrail coordinator` that will read it.

A second tester (a model) showed that values which only the process's own validation refuses, such as `send_bandwidth=0`, still passed. Those checks now run too, on all assignments before the first is written.

**Cost and limits.** An invalid token file also blocks the renewal of certificates. Whether a path exists, and whether two settings agree, is still checked only at the start, on the process's own machine.

**Tests.** `test_invalid_token_file_is_refused_before_any_file_is_written` and `test_init_refuses_a_bad_description_and_writes_nothing`.

**Ports, URLs and names.** A third tester (a model) passed a port out of range, an advertised URL without a scheme, and empty or invalid names, which the processes check only when they use them.
`--set` now parses all four addresses with the processes' own parsers, refuses an empty value for any required option, and applies the coordinator's rule for names.
A node's `advertise_url` needs its scheme too, and a coordinator's cannot be empty, because it becomes every process's `store_endpoints`. The processes accept what they did before, so no existing configuration stops working.
The expected failure for a port became one of the cases of `test_init_refuses_a_bad_description_and_writes_nothing`.
