# A retry that got 429 for a whole window was stored again

**Found by** an independent tester (a model), with the documented JavaScript SDK and a short window.

**How it showed.** One response was lost. The retries waited for the quota debt of their own first attempt, and then stored 1,000 lines again.

**Cause.** A gateway refuses a request over the quota before any shard sees it, so nothing renewed its key.

**Fix.** The gateway remembers digests of refused requests. When one returns after an eighth of the window, the gateway decodes it, looks its keys up in the current and former shards, which renews them, and
refuses it. This works at any node, and whoever caused the debt.

**Rejected.** Letting the retries of acknowledged batches pass: only the first node knows them, and it would have to remember every batch. Decoding every refused request: a tenant over its quota would take the others' CPU time.

**Cost.** One decoding and its lookups for each refused batch in 7.5 minutes, and up to 4 MB for digests.

**Limit.** A node remembers 65,536 refused batches, and evicts random ones. Beyond that, renewals become rarer.

**Test.** `Gateway.RetryOverTheQuotaRenewsItsKeysOnceInAnInterval`.
