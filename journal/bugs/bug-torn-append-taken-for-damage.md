# A power cut made a local log count as damaged

**Found by** the simulator, in seed 17594 on `f7c35b9`.

**How it showed.** One machine lost power while it appended several entries. The store and another machine's log were lost, and
`restore-log` demanded `--allow-data-loss`, because two logs counted as incomplete.

**Cause.** Any intact record after a bad one counted as damage. But a power cut can keep any pages of a write that was not fsynced.

**Fix.** Each append begins with a marker record, and only a marker after a bad record means damage. The marker is an entry without
fields, which earlier releases skip. A field of the header tells their files apart. An fsync for each entry was rejected: a replica that
catches up appends hundreds at once.

**Cost.** 17 bytes for each append. A flipped bit anywhere in the last append looks like an old disk, as one in the last record did before.

**Test.** `tests/simulation/local_log_test.cpp`.
