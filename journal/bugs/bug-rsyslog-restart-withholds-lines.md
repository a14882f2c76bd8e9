# A restart of rsyslog in a long outage withheld lines that no node had seen

**Found by** an independent tester (a model), on real processes.

**How it showed.** No attempt had connected, but after the outage the first spool file got 409 and needed an operator. Separately, 20 lines a second took half a core.

**Cause.** One run of `insert` lasted for the whole outage, and the stop killed it. The next run had to assume that it had stored something. The program also started several
runs a second, and each listed all claims of the last two hours.

**Fix.** A run retries for 3 s, and the program keeps the key that it prints, which has each batch's outcome. Only a run that is killed leaves the marker that makes the next one
a late retry. The program finishes a file at most once a second, and all runs together list the claims every ten minutes.

**Cost.** A line waits up to a second longer. An outage writes an error to the output file every few seconds. A killed program still leaves its file unconfirmed after an
outage of over an hour.

**Tests.** `test_only_a_run_with_an_unknown_result_makes_the_next_one_a_late_retry`, `test_steady_lines_share_a_run` and `test_claims_expire_and_an_unwritable_directory_gives_a_warning`.
