# Two acknowledged deletions lose to a fork

A simulator seed showed a deleted line after a `restore-log` without a give-up. Two replicas had acknowledged two deletions, at positions 18 to 21. One of them and the store lost those
entries, and the third replica's delayed append then took position 18.

`RestorePlan` ranks a log lower if it contradicts the last position that a `ConfirmDeletion` proves to have been on two replicas. With one deletion that position is 18, where the fork has another entry. With two it is
20, beyond the fork's end, which did not count as a contradiction. The fork then won by its extra block. The other log's holder repeated the deletions, so the lines were visible only meanwhile.

A log that ends before that position now ranks lower too. A mere prefix already did. `RestoreKeepsAnAcknowledgedDeletionOverALongerFork` now also runs with two deletions, and failed so before the fix.

The seed appeared among 1,200 once a new client had shifted the random draws. No earlier run of 100,000 had it.
