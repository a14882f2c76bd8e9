# A valid position of a new shard was refused with 400

**Found by** an independent tester (a model). Release 0.4.0 has the bug too.

**How it showed.** A node with a replica of shard 0 was paused during `add-shards`. When it resumed, it answered queries with a valid receipt's `min_positions` with a final 400, `shard N does not exist`,
instead of 200 or 503 `replica_behind`. No data was lost.

**Cause.** That refusal relies on `confirm_routing` to prove that the map is current. `RoutingLog::serve_change` assumed that `confirm_blocks` also brings the entries that the replica lacks.
But `ShardLog::may_take_peer_entries` refuses a routing change that the map lacks, and `confirm_on_peer` ignores that the peer is ahead. So the replica returned the version of its stale head.

**Fix.** After the confirmation, `serve_change` calls `catch_up_with_quorum`, which fails with `replica_behind` unless the log contains the head of a current peer. `sync_with_peer` reads refused entries from the store.
An acknowledged change is on two of the three replicas, so this replica or that peer has it. The check also fails if the replicas, the epoch or the log's generation change meanwhile, since the two pairs then need not intersect.
`Quorum::find_agreeing_voter` does not check that. After a failure, `send_change` tries the other replicas, and then all again every 200 ms until its timeout.

**Cost.** One more round trip between two replicas of shard 0 for each routing change and each `confirm_routing`.

**Test.** `tests/simulation/stale_routing_test.cpp`. The random seeds have no check of this rule, and no planted bug covers it.
