# Throttled deletions stopped the collection of objects

**Found by** an independent tester (a model) of tiering.

**How it showed.** With every 20th DELETE throttled, 51 of 70 expired objects remained after 1,180 requests.

**Cause.** A batch of 64 deletions was logged only if all of them succeeded, and the next attempt began with the same objects.

**Fix.** The collector continues after a failure, and logs the deletions that have succeeded. Three failures in a row end the batch,
because in an outage each request may take its whole timeout. Each batch starts at a random object, so objects that the storage always
refuses to delete cannot fill it.

**Test.** `Tier.CollectionKeepsItsProgressThroughRefusals`.
