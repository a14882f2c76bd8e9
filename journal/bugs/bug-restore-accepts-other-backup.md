# `restore-node` restored another cluster's backup

**Found by** an independent tester (a model) of the operator's tools.

**How it showed.** `restore-node --restore-from` named the location of another cluster with the same backup number, and succeeded. After a `restore-log`, the new cluster served the other cluster's lines.

**Cause.** The recorded restore identified its backup by the manifest's name. Release 0.4.0 took the cluster id and the start time out of that name, to make its creation exclusive.

**Fix.** `cluster init` records a fingerprint of the manifest, which `restore-node` and `bootstrap` compare. It covers the cluster id, the start time, the map and every shard's state, so it also tells
apart two backups of one cluster. A checksum of the encoded manifest was the alternative, but it would change with each new field.

**Cost.** A configuration from an earlier release has no fingerprint, and is refused. The manual already required one release for all commands of a restore.

**Test.** `InterruptedRestore.AnotherBackupUnderTheSameNameIsRefused` in `tests/unit/backup/interrupted_restore_test.cpp`.
