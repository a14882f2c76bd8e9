# A drained node gave rolled-back replicas entries without their parts

**Found by** the acceptance scenario `roll_back_regrouping_beside_running_gateway`, in one of two runs.

**How it showed.** All three replicas and the store were rolled back. `restore-log` succeeded, but a shard named a part that no replica held, and failed queries.

**Cause.** A replaced node follows the log until it deletes its replica. Its requests carried its newest entries, and the rolled-back replicas applied them.
They fetch parts only from nodes that the log or the map names, so it did not help that the node often had the part.

**Fix.** A node outside the logged replica set puts no entry into its requests. A log that is ahead of the store and of every replica counts as a fork, so it then appends or
quarantines the blocks that it holds. It still answers with its entries, so replicas that were rolled back to before the move learn of the loss, as before.

**Failed attempt.** At first such a log could move back to any checkpoint on the store's chain. Seeds 17000, 17074 and 19534 showed that it then forgot its own replacement, and the
superseded replicas began a second history. The checkpoint must now have the same replica changes (`ReplacedNodeThatAwaitsACheckpointDoesNotForgetTheMoves`).

**Rejected.** Fetching from every node does not help if the node has the entry but not the part.

**Cost.** None within the fault model, where a replica has each acknowledged entry.

**Test.** `tests/simulation/replaced_follower_test.cpp`.
