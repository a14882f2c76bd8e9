# A failed first `cluster up` deleted acknowledged lines, or another run's cluster

**Found by** an independent tester (a model) of the operator's tools.

| How it showed | Cause | Fix | Test in `test_failed_starts.py` |
|---|---|---|---|
| Shippers already retried at the ports, and the last of 30 nodes failed to start. `up` deleted up to 15 acknowledged lines. | It assumed that no line is stored until every node listens. | It stops the nodes, and keeps the cluster if their part files have changed. | `test_failed_first_up_keeps_acknowledged_lines` |
| A restore waited for S3, a second `up` created a cluster there, and the restore failed. It deleted that cluster's `config`. | The cleanup of [an earlier fix](bug-failed-up-deletes-foreign-files.md) held no lock. | `up` holds `up.lock` until it is ready or has cleaned up. | `test_failed_restore_keeps_the_cluster_of_a_concurrent_up` |

**Failed attempt.** Locking `logs/` left that directory behind after a refused restore, which `test_backup.py` forbids.

**Regressions.** Another tester (a model) showed that the second `up` waited without a timeout (`test_second_up_waits_only_for_its_timeout`). And a restored cluster was kept because its nodes had merged parts, so
the `--base-port` that the error advised was refused. A first `up` now checks every port before it starts a process (`test_first_up_starts_no_process_if_a_port_is_in_use`).

**Cost.** An empty `up.lock` stays in the directory. A second `up` waits for the first, so the tester's second script, which needs the opposite order, no longer gives a verdict.
