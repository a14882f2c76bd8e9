# Request lines took gigabytes without a token

**Found by** an independent tester (a model) of the limits.

**How it showed.** 3,000 connections each sent 64 KiB of `a&a&…` and stalled in their bodies. The node took over 5 GB.

**Cause.** Each parameter takes 64 bytes once parsed. No budget counted headers, and a refused request kept them while the server
waited for the rest of its body.

**Fix.** A request has at most 1,000 parameters and 1,000 header fields. Headers that take over 8 KiB, finished or not, are charged to
a budget of 256 MiB, fairly by client host. A refusal frees them at once. Another tester found that a method of 60 kB
escaped both, which is fixed too.

**Cost.** Two new limits, and a sum over each request's headers.

**Tests.** `HttpTest.LimitsTheNumberOfParametersAndHeaders` and `LargeHeadersShareABudgetThatUsualOnesDoNotNeed`.
