# `bootstrap --repeat` refused a store that had lost two of three disks

Found by an independent tester (a model) of the operator's tools. Its message named conditions that were met.

**Cause.** It applied the first bootstrap's rule, that every member is empty.

**Fix.** It applies the rule of `restore-log`, after its check that no node has a map.

**Test.** `test_bootstrap_is_repeated_if_the_store_is_lost_before_any_node_starts[2]`.
