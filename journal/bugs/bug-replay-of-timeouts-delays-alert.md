# The replay of times that reach the time limit delayed the next alert

**Found by** an independent tester (a model), on real processes. It was caused by [the fix for timeouts](bug-rule-timeout-is-a-result.md).

**How it showed.** A burst of lines made a rule's query reach the time limit for a minute. The next alert was over 200 s late.

**Cause.** Each attempt spent two timeouts on past times before it queried the present one, and then one on almost each failing time.

**Fix.** The evaluator remembers the time that timed out, so the next attempt starts with the present. If the past time then fails again, an alerting rule skips twice as long as the failed queries took.

**Rejected.** Going straight to the present would lose up to an hour of valid times for one burst.

**Cost.** With the default limit, an alert that begins and ends within a minute after such a time may be skipped. Recording rules skip no more than before.

**Test.** `RulerFaultTest.AlertAfterTimesThatReachTheTimeLimitIsDelayedByAtMostOneTimeout`.
