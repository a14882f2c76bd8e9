# Where the replica departs from the first design

The first design had been checked one mechanism at a time. These choices were made while writing the whole, by reasoning
about interleavings; they have no benchmark unless one is named. `simulator.md` has what the simulator then found.

| Problem | Options | Choice and reason |
|---|---|---|
| Production code must run in a seeded simulator | Pure state machines that return effects; Asio coroutines; our own coroutines on an injected runtime | The last. The insert path is six sequential waits, which read top to bottom as a coroutine and would be six states otherwise. Asio's `awaitable` needs Asio's executors, and its headers in every file. The decisions that need no waiting (validation, merge selection, seal times, the restore plan) are pure functions in `src/replication`. |
| Threads | A loop per core; one loop per node plus workers | One loop: no locks on protocol state, and the simulator has the same shape. A machine uses more cores by running more nodes. |
| "Two old replicas have recorded the change" must stay provable | Ask the old replicas before each acknowledgement; log the proof | A second `ChangeReplicas` with the same set. Without it, a replica that restarts after the removed node and one more are gone could never acknowledge again. |
| `restore-log` races with an acknowledgement | Assume that the shard is stopped; fence | A fence, like a Paxos promise. Otherwise a replica that the restore could not reach hands its last entry to a peer just after that peer was read, and the restore undoes an acknowledged entry. |
| An entry from a rolled-back store makes a replica delete files | Delete when the entry is applied; when two logs hold it | When two logs hold it, since no restore can undo it then. |
| `lost` marks in the store | Write them; keep them local | Local. Nothing in the protocol read them, and a peer's status is fresher. |
| An append times out | Resend until the slot is settled; give up | Give up with "unknown". The next append at that position settles it, and the batch keys catch a late commit, so no second mechanism is needed. |
| Staged parts after a restart | Store each one's last position; derive it | Derive it: whoever staged the part was at or before the head that the store shows after the restart. This saves a write per part. |
| Sending a merge result | Push in chunks; ask the peers to pull | Pull, so that resumption, budgets and checksums exist once, in catch-up. |
| Width of a batch key | 64, 96 or 128 bits | 96. With 2.4 million keys in a window and 40,000 pieces a second, 64 bits collide about once in six years, and a collision discards a batch. 96 bits and a block number fill a 16-byte slot. |
| Who keeps the key index | Every replica; only the writer | Only the writer, which loads it from the parts when it takes over. An hour's keys are tens of megabytes per shard. |
| A clock jumps forward | Trust it; ask a peer | `DropRange` uses the earlier of two machines' clocks, and an insert's time is the later of two. The deduplication window first used the writer's clock alone, so a jump shrank it to 3,600 blocks; it now ends at the second latest of the clocks in the log exchanges. That alone failed 10 of 1,556 seeds, because the keys in a part still carried the writer's time. They now carry the second earliest. |
| Merges stopped while a peer caught up | Strict priorities with a share for clones; a share for every purpose | The second. With `--send-bandwidth 500KB`, a merge of 128 parts timed out every 2 s until the catch-up ended, because catch-up outranks merge results. |
| A late deletion hits a part that was fetched again | Lock; never reuse a name | File names carry a sequence number. |
| Merge selection | Size ratios, as in ClickHouse; counts by level | Counts by level. Write amplification is then the number of levels whatever the sizes, and one large batch cannot fence off its small neighbours. The fan-in is measured in `merge-policy.md`. |

## Abandoned stages on an idle shard

A staged part may be deleted once the log has passed its last position, which an idle shard never does. The independent check
interrupted an insert, and found its rows on all three disks 120 s after a retention of 10 s had ended.

| Option | Verdict |
|---|---|
| Document the exception | Tried first. It has no bound in time, so the check rejected it. |
| Delete the file by a timer | Not built. A late append could then commit a part that nobody holds; the planted bug `delete-staged-by-timer` fails at seed 627. |
| A new entry type that does nothing | Not built. It would change the log's format and the API's list of types. |
| **Empty `DropRange` entries, until the last position has passed** | Chosen. It costs at most 64 entries after 10 minutes, or after the retention if that is shorter, and adds no reason to delete a file. |

With the other changes of the same period, 100,000 seeds append 1,112,034 `DropRange` entries instead of 289,163, and all pass.
