# An added shard never started after faults during its first start

**Found by** the simulator, in seeds 41444, 51444 and 95600 on `f7c35b9`.

**How it showed.** The shard needed `restore-log` although no data was lost. In seed 41444 no status said so.

| Cause | Fix |
|---|---|
| `restore-log` took a node that had not opened the shard yet for a retired one, and started an epoch. | It leaves a shard whose log is empty and names the placed nodes. |
| The `StartEpoch` ended the exemption that lets a new shard start with three empty logs. A give-up still writes one. | The exemption lasts while the log has no other entry. |
| The store's genesis names the first epoch, so an empty disk could not replay such a log. | It adopts the epoch of a log that has only `StartEpoch` entries. |
| A replica voted although its disk had refused its first log. After a restart it counted as empty, beside one that had never started. | While the shard has no block, a replica becomes current only once its log is fsynced. |
| A shard without any local log reported no problem. | Its status advises `restore-log`. |

**Cost.** One fsync before a new shard's replica starts. A shard with blocks does not wait, because a full disk needs a current replica
to free its expired parts.

**Test.** The first five tests of `tests/simulation/shard_start_test.cpp`.
