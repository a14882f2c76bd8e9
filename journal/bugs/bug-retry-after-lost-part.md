# A retry stored deleted lines again after their part was given up

Fixed. An independent tester (a model) found it. It took the loss of a part or its object, `restore-log --allow-data-loss`, and a retry within the deduplication window.

**Cause.** `ReplaceLostPart` put an empty part without batch keys in the lost part's position, so that a retry stores the lost lines again. The retry also has the lines that a deletion had removed from that part.

| Option | Verdict |
|---|---|
| Copy the batch keys to the replacement | A retry would be acknowledged although its other lines are gone. Even with a check of `lost_parts`, a replacement on an abandoned branch would be appended as a block with keys and no rows, and a real copy that returns later would be skipped. |
| Apply the deletion to the retry | Its filter is stored nowhere. |
| Refuse rows in the deletion's tenant and time range | It refuses new batches too, and misses lines that get their timestamp on arrival. |
| Put the keys in the log, as expiry does | An entry holds 4,096 keys, and a busy part has millions. |
| **Put a hash of each key in the replacement** | Chosen. Merges, the index, key files and backups carry these loss keys like any others, and nothing takes them for the batch's rows. |

An insert or a key lookup whose loss key is known gets 409 `retry_incomplete`. That covers every batch of the part, because a merged part does not record whose rows were deleted. A shard with loss keys sends no key filter, since the gateway would probe it with the batch key.

**The price.** If no replica can read the keys of such a part, nothing can recognise a retry. The consent to the loss then takes effect only once the part is an hour old, and until then the shard's reads fail and a new writer refuses inserts. A stub has its keys, so a lost object does not wait.

**Tests.** The four `LostPartWithDeletion` tests fail without the fix. `test_retry_after_a_lost_object_is_given_up_stores_no_deleted_line` was expected to fail, and now requires the 409.
