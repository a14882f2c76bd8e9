# Long lines ended a tail with 400 under a short time limit

**Found by** an independent tester (a model) of recent fixes, with `--query-timeout 10s` and four lines of 1.09 MB.

**Cause.** A match may take the whole time limit, and is refused with that limit's error if less remains. A tail's smallest scan renders two lines, so the
second was always refused. The error came before the limit, so the gateway took it for a permanent one.

**Fix.** In a tail, a match may take only a third of the limit. A larger one skips its stage and marks the line, whenever it starts. A limit error of one row
is transient once half of the time has passed. Marking every line whose match starts late would have marked ordinary lines after a stall.

**Cost.** With the default limit, a tail's bound on a match is 7% lower.

**Tests.** `NoMatchOfATailDependsOnMostOfItsTimeLimit` and `RefusalOfAMatchBeforeTheTimeLimitOfOneRowIsTransient`.
