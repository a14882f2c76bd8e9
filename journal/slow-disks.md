# Slow disks beside a stopped peer

## Problem

With nine nodes, one stopped and another whose fsyncs took 300 ms, acknowledgements took 4.7 to 18 s, and the status never named
the disk. We suspected the three fsyncs in a row: the part's data, its directory after the rename, and the local log.

Those explain only 0.9 s, which with the part interval is within the limit of 2.5 s. The logs showed the rest. The writer became
overdue, so the gateways moved its shards to the standby, which needed the same slow disk and became overdue too. The two then
discarded each other's parts.

## What each change gained

The longest acknowledgement in 30 s at each delay, with 60 shards and 100,000 lines/s, at a host load average of 25 to 60.

| | 100 ms | 300 ms | 500 ms |
|---|--:|--:|--:|
| Before, one run | 1.27 s | 7.3 s | 8.3 s |
| The data and the directory are synced at once, two runs | 1.23, 1.21 s | 3.2, 4.4 s | 9.4, 9.5 s |
| Also no handover while a shard has only two responsive replicas, two runs | 1.17, 1.24 s | 1.62, 1.63 s | 4.1, 3.8 s |

The second change was not measured alone. With two replicas every commit needs both, so neither a late call nor a long commit
tells which is slow. A slow round trip still demotes a machine, because it does tell.

The final build passed three runs in a row at load averages of 101 to 129. Its longest acknowledgements were 1.35, 1.13 and 1.15 s at 300 ms,
and 1.98, 1.12 and 1.07 s at 500 ms.

On three nodes with 16 replicas each, fsyncs also queued for the 32 disk threads. With 128 threads, the longest acknowledgement at 300 ms
fell from 2.56 to 1.92 s, in one run side by side. At 500 ms it was 27 and 23 s.

A later trace of that case (14.9 s) showed acknowledgements steady at 2.0 to 2.4 s, until a busy host made each of the two nodes demote the other's machine for slow round trips. Every shard then had two writers, whose
conflicts took the latency over 2.5 s, and the commit window held the load back. A demotion therefore no longer moves a writer while a replica is silent. Two runs afterwards took 2.31 and 2.34 s, but on more cores than the traced one, so they may have had no demotion.

## Ways to save an fsync

| Option | Verdict |
|---|---|
| Sync the directory with the log entry, after the append | The log could name a part whose name a power cut has removed from both disks. |
| Write under the final name | A start adopts files by name and size. After a power cut such a file may hold zeros, and would count as a copy. |
| Verify every inserted part at a start instead | It reads about 100 MB a replica, and release 0.3.0 would not do it after a rollback. |
| Write the part into the log file | It saves two fsyncs, but parts would have two forms on disk. |
| **Put the checksum in the temporary name, and sync the file and the directory at once** | Chosen. The rename becomes durable with the next part, so a start verifies only the last one or two files. |

The first design copied such a file at the start, as a resumed fetch does, because an earlier fsync of it may have failed. A full disk
would then have kept the replica closed, and with it the expiry that frees the disk. `resync_file` overwrites the file in place instead.

## Naming the disk

The node times a test write every 5 s, and every second once one has taken 200 ms. It reports the disk after 2 s of such writes.
The time is taken on the worker, so that a starved event loop is not taken for a slow disk. A slow disk makes the status `DEGRADED`,
which stops a rolling restart. It starts no repair, because the replica still keeps up and a move would add writes.
