# `insert` printed no key after 100 flushes

Found by comparing the manual with that of `1eb9553`, which promised a key after every failure. A slow pipe reached the limit within half a minute.

**Cause.** The key lists every flush, so the list was capped.

**Fix.** A list of over 2,000 bytes is saved in the state directory, and the key names it. A run that lacks the file is refused. Recording ends only after an hour, when the
first batch keys may expire.

The log of a keyed pipe's batches was also shared by runs with another `--service` or field names, so a shorter input for another service was refused. Its name now covers them. It still
ignores the URL and the tenant, since two spellings of one destination must share it; a shorter pipe under the same key for another cluster is refused.

**Cost.** Memory for an hour of offsets.

**Test.** `test_printed_key_resumes_a_pipe_after_many_flushes` and `test_runs_for_two_services_under_one_key_are_independent`.
