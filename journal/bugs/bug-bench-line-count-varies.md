# The load generator sometimes sent one batch fewer

`test_reports_of_two_generators_merge` failed once in CI, with 8,500 of 9,000 lines. The generator had sent seven batches instead of eight, and none was late or refused.

**Cause**, by reading. A batch's line count is rounded, so a sender's interval is not exactly 1 s. Its random phase then decides whether the fourth batch fits into 4 s.

**Fix.** The phases are pseudo-random by sender, and equal in every run. The test is unchanged.
