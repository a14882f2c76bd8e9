# With empty coordinators, status asked to start them

**Found by** an independent tester (a model) of the operator's tools.

**How it showed.** All coordinators ran with empty disks. Status said "start the stopped coordinators", and `store_needs_restore` was false.

**Cause.** Only a node's read of the store could set that field, and empty coordinators run no etcd.

**Fix.** It is also set while a majority of the coordinators answer that their disk is empty. Status then asks for `restore-log`.

**Cost.** None.

**Test.** `test_status_asks_for_a_restore_while_the_coordinators_are_empty` in `tests/cluster/test_health.py`.
