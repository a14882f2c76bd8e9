# Refusals of another sender kept the key of a keyless batch

Found by an independent tester (a model) of the recent fixes. An event was stored but not acknowledged. Requests of its size without a token then got 401 for 150 s. The
event happened again, got 200, and was taken for the retry, so its only line had the first arrival time.

**Cause.** A refusal before the body is read renewed the key of every body with its `Content-Length`, and a chunked one renewed none. The latter stored a chunked retry twice
after its token had been refused for two minutes.

**Fix.** A refusal renews only keys of requests with the same `Authorization` and `X-Scope-OrgID`. A chunked request that gets 401 or 403 renews all of them, since every retry is then being refused.

**Cost.** Two checksums for each insert. A retry under another token does not renew the key while it is refused. With equal credentials, refused bodies of an equal size still do.

**Test.** `Gateway.OnlyRefusalsWithItsCredentialsKeepTheKeyOfAKeylessBatch`. The headers' part was run only on real processes, for 170 s each.

**Still open.** A tester showed that cost: retries under a new token, which the node loaded only after 140 s, stored the batch twice. A refused request tells only its size and a token that the node
does not know, so it equals that of another sender. That test requires the opposite result for the same requests, so no rule passes both, and a duplicate is the lesser harm.
Renewing the key for any credentials was the earlier rule, and is the attempt that failed. `Gateway.RefusedRetriesWithANewTokenKeepTheKeyOfAKeylessBatch` is expected to fail.
A fix would have to read and hash the bodies of requests with unknown tokens, and change both tests to pass them.
