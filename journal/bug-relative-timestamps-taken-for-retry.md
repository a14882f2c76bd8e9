# A keyless body with relative timestamps was taken for a retry

Found by an independent tester (a model) of the clients. Three runs of a job posted the same steps with `timestamp` 0.5, 1.5 and so on. One was
stored.

**Cause.** `RetryEvidence` counted any sub-second timestamp.

**Fix.** A line whose timestamp is before March 1973 counts as undated. That also covers a device whose clock starts at 1970 after each boot.

**Cost.** A keyless batch with such a line is stored twice after a lost response.

**Test.** `BatchKey.DoesNotComeFromTimestampsThatAreDurations`.
