# `s3://bucket/./logs` uploaded under another prefix

**Found by** an independent tester (a model) of external services.

**How it showed.** The parts landed under `logs/`, and the command then reported them as missing.

**Cause.** libcurl removes dot segments from an object's URL, but not from a listing's `prefix` parameter.

**Fix.** Such a location is refused. Sending the path unchanged would leave the same mismatch to proxies and servers.

**Cost.** None: no such backup could complete.

**Test.** `test_dot_segment_is_refused_before_any_upload` in `tests/cluster/test_backup_s3_errors.py`.
