# A deletion is lost with both disks that recorded it

**Status.** Open. The only possible fix was tried, and costs more than the bug.

**Found by** a model, with [the loss of an old log's deletions](bug-old-log-forgets-deletions.md).

**Argument.** Take three machines, with C down. In one run A and B acknowledge a deletion, and in another nobody asks for one. Then the store and both disks are lost, and the operator
consents. C has the same bytes in both runs, and must show the lines in the second. So a deletion that is acknowledged while C is down can be lost, in any design.

**Attempt.** `confirm_deletion` waited for all three replicas. No two lost disks can then lose an acknowledged deletion. But every deletion fails while one replica is down, and 67
scripted tests failed, in a suite that otherwise passes. That trades a promise for one ordinary fault against a case of three faults and a consent, so it was undone.

**Left to try.** On more machines, other shards' logs list the request, and could make `restore-log` name it. They cannot repeat it, because its filter is stored nowhere.

**Test.** `GuaranteeLimits.DeletedLineStaysHiddenWhileTheGivenUpHolderOfItsDeletionIsAway` is expected to fail.
