# A keyless body with relative timestamps was taken for a retry

Found by an independent tester (a model) of the clients. Three runs of a job posted the same steps with `timestamp` 0.5, 1.5 and so on. One was
stored.

**Cause.** `RetryEvidence` counted any sub-second timestamp.

**Fix.** A line whose timestamp is before March 1973 counts as undated. That also covers a device whose clock starts at 1970 after each boot, and the same holds for a date that begins a message.

**Cost.** A keyless batch with such a line is stored twice after a lost response.

That breaks IN11, and cannot be repaired: the retry and the job's second run are the same bytes, so one of IN11 and P1 must yield. Ignoring only the undated lines would lose
them when a job reports the same dated lines twice. The manual keeps the promise, and names the gap.

**Test.** `BatchKey.DoesNotComeFromTimestampsThatAreDurations`. `BatchKey.ComesFromEveryPromisedKindOfEvidence` is expected to fail.
