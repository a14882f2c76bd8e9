# A backup exits with 0 and stays listed without its files (open)

**Found by** an independent tester (a model) of the backup tools.

**How it showed.** The response to a manifest's upload was lost. A second run with `--keep 1` completed and removed that manifest before the
retry, and removed its files after the first run had checked them. Both exited with 0, and `verify-backup --backup 1` with 2. Backup 2 was intact.

**Cause.** `commit_manifest` keeps a manifest that the next one names if its files exist, but `apply_pruning` removes files after manifests.

**Not fixed; no fix was built.** The first run cannot tell whether the second has counted its manifest or pruned it. Withdrawing after every repeated upload would
remove backups that `--keep` has counted, and pruning files first would leave incomplete backups after an interruption. A fix could record in
each manifest the oldest backup that its run keeps.

**Test.** `RepeatedUploadDoesNotKeepAManifestWhoseFilesAreBeingPruned` in `tests/unit/backup/backup_test.cpp` is an expected failure.
