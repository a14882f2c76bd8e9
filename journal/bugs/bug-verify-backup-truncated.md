# `verify-backup` named only 20 damaged objects

**Found by** an independent tester (a model) of the backup tools.

**How it showed.** Of 25 damaged objects, five were not named.

**Cause.** The list was cut at a constant.

**Fix.** The limit is gone.

**Cost.** A longer message.

**Test.** `VerificationNamesEveryMissingObject` in `tests/unit/backup/backup_test.cpp`.
