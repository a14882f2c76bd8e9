# One key for each row

Two mechanisms gave a row a key that a later attempt could not find, and each fix to them had left a further duplicate.

## Omitted rows that are lost

After a routing change, a retry omits the rows that a former group holds. If that group then lost them, the next retry stored them as a batch of their own, under a derived key.
Only the omitting piece led to that key, so [its loss](bugs/bug-second-loss-duplicates-lost-rows.md) or [its expiry](bugs/bug-retry-after-omitting-piece-expired.md) duplicated them.
Such a retry is now refused.

| Status | What a shipper does | Verdict |
|---|---|---|
| 200 | Goes on | It would acknowledge lines that are not stored. |
| 503 | Retries for ever, because [each retry renews](renewed-keys.md) the omitting piece's key. One with a single batch in flight then sends nothing else. | No |
| 409 `retry_incomplete` | Most drop the batch and log the error; `wintrail insert` can keep it. | Chosen |

The refusal comes after the delivery, so a dropped batch loses nothing further: every line was stored once, and the missing ones have expired, or the operator has accepted their loss.
A small keyless batch is the exception. It may be a second event that has merely taken over the key, so the gateway discards that key and answers 503, and the retry stores every line.

## Keys of keyless batches

A gateway keeps the random key of a failed keyless batch for its retry. Refusals renewed those keys by a digest of the body and the credentials, which a new token escaped, as did
any retry that never arrived. Renewal is deleted. A batch whose lines are all dated keeps its key for one to two hours, and any other for one to two minutes.
An hour for undated lines was rejected: an equal event would get the first one's arrival time. So a small undated batch can gain a copy in a long outage of the store, where renewal prevented that.
