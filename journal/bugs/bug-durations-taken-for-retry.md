# A distinct keyless body was dropped as a retry

Found by an independent tester (a model) of the clients. Two runs of a job posted the same ten lines with durations such as
`00:00:03.5`. Both got 200, and ten lines were stored. Ten fixed trace ids did the same.

## Cause

`RetryEvidence` took anything shaped like a time of day in the first 256 bytes of a message for the time of the event, and
counted trace ids on lines that had no time at all.

## Fix

Every line must have its own timestamp or begin with a complete date and time. Only those times count, and trace ids count
only beside them. A bare day is no time.

Comparing the text with the arrival time was rejected by reasoning: it narrows the error, and changes the key between
attempts. Dropping the rule altogether would duplicate every unconfigured shipper's retries.

## Cost

A keyless retry after a lost response is stored twice if one of its lines is undated: text with stack traces, with glog or
Unix times, or with a time after other words. A constant `Idempotency-Key` for each sender restores deduplication.

## Test

`BatchKey.IsRandomUnlessEveryLineHasADateAndTime`, and `test_equal_bodies_with_durations_are_both_stored` in
`tests/cluster/test_keyless_requests.py`.
