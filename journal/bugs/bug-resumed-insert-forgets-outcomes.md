# A resumed insert forgot the outcomes of its batches

**Found by** an independent tester (a model), on real processes.

**How it showed.** Resumed after the deduplication window, `insert` sent seven acknowledged batches again, got 409 and saved them. Inserting the files gave 1,497 lines for
800. Another resumed run exited with 0 although its predecessor had only saved 1,000 lines. Five saved batches with equal lines became one file.

**Cause.** The key held the acknowledged prefix and the ends of later batches, but not their outcomes, and a saved batch counted as acknowledged. A saved file was named
after its body alone.

**Fix.** The key also lists the acknowledged and the refused batches, and counts the saved lines. Acknowledged batches are skipped after a check of their checksum, refused
ones are sent without a retry age, and saved lines give exit code 6. A file's name covers the tenant, key, flags, input and line. The new fields follow the old ones, so
the keys of release 0.4.0 still work.

**Options.** Sending a saved batch again would get another 409 at best. If the user has inserted the file meanwhile, it might be stored twice.

**Tests.** `ResumedRun.SendsNoBatchThatWasAcknowledgedOrSavedAfterAFailedOne` and `test_equal_batches_are_saved_apart_and_a_resumed_run_reports_them`.
