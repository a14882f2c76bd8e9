# A replaced coordinator evicted its replacement

**Found by** an independent tester (a model) of administration.

**How it showed.** The old machine came back, and took the membership at its replacement's next restart.

**Cause.** A coordinator removed any member of its name that did not answer. The two configurations were symmetric.

**Fix.** `replace-coordinator` raises a `generation`, which the member writes into its marker, and a lower one evicts nobody. At equal
generations, a disk whose marker is behind the store's does not either.

**Cost.** Earlier releases refuse the key, so remove it from a replaced coordinator's file before a downgrade.

**Test.** `tests/cluster/test_interrupted_operations.py`.
