# A full rsyslog queue stalls the other outputs, and discards lines

Found by an independent tester (a model) of the shippers. With the documented setup and a disk that took no more of the spool, another output got none of 100 lines in 45 s, once a million lines waited. **It is open.**

**Cause.** The main queue's worker waits for room in the action's queue for `queue.timeoutEnqueue`, 2 s by default, and then discards the line. It serves no other output meanwhile.

**Attempts.** Each ran once, with rsyslog 8.2302 and a cluster. The spool was unwritable for 8 s, and 5,000 lines met a queue of 500. The burst had 2,000,000 lines, the documented queue and a healthy spool.

| `queue.timeoutEnqueue` | In the other output after 8 s | Stored afterwards | Stored of the burst |
|---|--:|--:|--:|
| The default | not run | not run | 2,000,000 |
| 0 | 5,000 | 499 | 1,161,000 |
| 10 ms | 1,024 | 4,117 | not run |
| A day | 0 | 5,000 | not run |

So 0 ends the stall, but loses a burst without any fault. A day only moves the loss: the main queue then fills, and discards lines for every output, or blocks the programs that log.
With the cluster down, the disk full and the queue full, a line can only wait or be discarded. A larger queue postpones that, and takes the host's memory.

**Test.** `test_full_rsyslog_queue_does_not_stall_other_outputs` and `test_full_rsyslog_queue_loses_no_line` are expected to fail. They use the default, with a queue of 500.
