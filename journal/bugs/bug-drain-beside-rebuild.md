# A drain beside a rebuild let one failure stop every query

**Found by** an independent tester (a model) of the core.

**How it showed.** B was rebuilding, and the operator drained A. When C died, every query of the shard got 503, although A ran and held every line.

**Cause.** A complete replica moved if one peer was complete. A retiring replica serves no queries, so the move left one complete replica of two.

**Fix.** A complete replica waits for both peers. A peer whose disk is full or failing, or that is cut off from the store, is waited for only until `--repair-after`, because its rebuild may never end. If the source's disk is full too, the move starts at once.
An incomplete or failed replica moves as before. Serving queries from a retiring replica was not tried: every read would have to count it.

**Second fix.** At first one reply without the store exempted the peer, and a tester (a model) ended the wait with a stall of 4 s (`WaitsForAPeerThatIsUnwritableOnlyBriefly`).

**Third fix.** A tester (a model) suspected that a peer that always lags, or a full one with self-repair off, would block a drain for ever. A unit test confirmed the first, and both waits now end after 30 minutes
(`DrainWaitsForALaggingPeerOnlyForThirtyMinutes`). A move still waits while both peers lag, because queries would fail without its source.

**Fourth fix.** Another tester (a model) read that a node's lag in one shard then also ended the wait for its rebuild of another. A rebuild is now exempt only on an unwritable node
(`DrainWaitsForARebuildAlthoughThatPeerLagsInAnotherShard`).

**Fifth fix.** A further tester (a model) showed two gaps on real processes. A stall of 4 s or a restart of the draining node made it count as incomplete, so the last complete replica moved. It now counts as complete
for five minutes, unless self-repair has declared it failed (`ShortAbsenceOfADrainingNodeDoesNotMoveTheLastCompleteReplica`). And one missed probe restarted the 30 minutes (`MissedProbeDoesNotRestartTheWaitForALaggingPeer`).
By reading, a change of the observer still restarts both times, and a rebuild that never ends blocks a drain until that node is drained too.

**Sixth fix.** The fifth made the drain of a dead node wait five minutes for a full peer, while the shard refused inserts; a tester (a model) measured 304 s against 4 s. An absent source no longer waits for a bad
disk (`AbsentSourceDoesNotWaitForAFullPeer`).
That was too narrow: the next tester (a model) showed the same wait beside a read-only shard directory, and beside a peer without the store. An absent source now needs only one complete peer. So its stall beside one rebuilding
peer starts the move, as before these fixes; `BrieflyAbsentSourceWaitsForARebuildingPeer` is expected to fail.

**Seventh fix.** A further tester (a model) made a peer's shard directory read-only. Its node reported no disk problem, so the drain of a second unwritable replica waited 30 minutes for it while inserts were refused; `273ea48` resumed them within 2 s.
A probe's reply now ends with the shards that have `ReplicaStatus::disk_error`, and they count in the rule for two bad disks, and nowhere else. Setting the node's `has_disk_problem` would have barred it as a target and ended the waits of its other shards.
The move still needs one complete peer, so no error moves the last complete replica. The error of a part's write lasts 5 s, so an idle shard may wait until its next insert, and a node of an earlier release reports none
(`tests/cluster/test_unwritable_shard.py`, `UnwritableReplicaDoesNotWaitForAnUnwritablePeerButForACompleteOne`).

**Eighth fix.** `replace-node` planned its first moves from one probe, so it moved the last complete replica if the old node stalled at that moment. The command now takes every absence for a brief one, and leaves such moves to the observer
(`ReplacementDuringAShortAbsenceDoesNotMoveTheLastCompleteReplica`). Only one state changes: the source is absent or incomplete, both peers answer, neither is complete, and the shard is not moving. As in a drain, that replica now waits for a complete peer,
or until it has been away for five minutes, even if inserts are refused meanwhile (`ReplacementOfADeadNodeWaitsForACompletePeerOnlyForFiveMinutes`).

**Ninth fix.** The five minutes ran on the observer's own probes, so one broken link to a draining node moved the last complete replica after them. The witnesses of self-repair must now confirm the absence, and the five minutes start again if one reaches the node
(`BrokenLinkToADrainingNodeDoesNotMoveTheLastCompleteReplica`). The same state changes as in the eighth fix. While a draining node is away for longer and has not been declared failed, each of the observer's rounds takes up to 4 s more.

**Tenth fix.** The seventh also counted a failed local log. A tester (a model) restarted two nodes with read-only shard directories and drained one. The move started and could not finish, because a change of replicas needs two of the old logs, and the third node's death then stopped every query.
A probe's reply now also names the shards whose log is unwritable, and the seventh fix applies only while two logs are not among them.
(`tests/cluster/test_unwritable_shard.py`, `UnwritableReplicaWaitsForItsPeerUnlessTwoLogsAreWritable`).

**Open.** Such a move still starts if no peer lags, after the 30 minutes, or if the drained node is away, as before the seventh fix. It finishes once one of the two logs is writable. A rule for every move was not tried, because it could block the drain of full disks
(`MoveBesideCompletePeersWaitsForTwoWritableLogs` is expected to fail).

**Open.** Such a move also starts at once if the two unwritable logs are on full disks, as a tester (a model) showed on real processes, with `1eb9553` too. The third node's death then stopped every query; no line was lost.
`can_start_move` applies the tenth fix to `unwritable_replicas`, but not to `disk_problem_nodes`. No fix was tried (`MoveBesideTwoFullDisksWaitsForTwoWritableLogs` is expected to fail).

**Open.** A source that the observer does not reach still moves beside one complete peer, as the sixth fix describes.

**Open.** The witnesses confirm one instant, and only for a draining node. A tester (a model) broke the observer's link to the last complete replica for 345 s, and then drained its node during a stall of 10 s: it moved, and queries failed until a peer had caught up.
No fix was tried; the witnesses would have to be asked while the five minutes run (`EarlierBrokenLinkDoesNotShortenTheWaitForTheLastCompleteReplica` is expected to fail).

**Open, and caused by the eighth fix.** Beside one unwritable and one lagging peer, `replace-node` of a dead node left inserts refused for about 305 s instead of seconds, as the same tester measured. One probe cannot tell a death from a stall, so no fix was tried.
The eighth fix stays: this wait is bounded and needs three faults, while the old bug stopped queries until a backlog was fetched (`ReplacementOfADeadNodeDoesNotWaitWhileInsertsAreRefused` is expected to fail).

**Cost and limits.** A drain, rebalance or replacement waits for the rebuilds in its shards, and status says so. An observer of `1eb9553` keeps the old rule, and its replicas count as complete.

**Test.** `Placement.KeepsBothCompleteReplicasWhileTheThirdRebuilds`. The last step of `KeepsTheOnlyCompleteReplicaUntilAPeerHasRebuilt` required the old rule, and now applies to a peer that cannot finish.
