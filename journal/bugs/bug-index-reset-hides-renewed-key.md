# A reset of the key index lets a renewed key be stored again

**Found by** reading the code for [three failing seeds](bug-three-open-seeds.md), and reproduced in a scripted simulation. No seed and no real process has shown it.

**Symptom.** A writer appends a `RenewKeys` entry, and then a block with the same key.

**Cause.** The writer's index had just dropped the key, so it built a part with it, which waited for the append lock behind the renewal. The last check before an append looks for
renewed keys, but found none while the index was incomplete. It relied on the comparison of the last block for that case. An index is also incomplete after a reset, which
a failed confirmation or a failed search of the key files causes at any time.

**Fix.** Without a complete index, every key of the log's renewed keys counts. The commit then loads the index and removes the duplicates. No other check takes an incomplete index for a miss.

**Test.** `LongRetries.KeepARenewedKeyIfTheIndexIsResetBeforeTheAppend` fails without the fix.
