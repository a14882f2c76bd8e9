# A damaged merge result held up merges and deletions for a minute

**Found by** the simulator, in seed 29284.

**How it showed.** A rewrite's file was damaged before a peer had fetched it. The deletion was still pending 60 s later.

**Cause.** The sender verified only logged parts when a fetch failed, so it offered the same file until the stage timed out.

**Fix.** It also verifies a staged merge result, and discards a damaged one. That ends the stage, and the merge is repeated.

**Cost.** One read of the file after a failed fetch.

**Test.** `StorageFailure.MergeWhoseResultIsDamagedBeforeItIsStagedIsRepeatedAtOnce`.
