# rsyslog replayed a saved main queue after a kill

Found by an independent tester (a model) of the shippers: 30,000 lines were stored as 34,000 to 58,000.

## Cause

The main queue has no checkpoint, so its saved position is that of the last completed stop. No checkpoint would suffice: the handover between two queues on disk
is not atomic, nor is that from a queue to the cluster, and each repetition got a new key.

## Fix

rsyslog keeps no queue on disk. Its program appends each line to a spool file and confirms it, and a second thread sends the finished files. A file's name is its key, so any
later process repeats the same request. That also ends three other faults: a batch that was stored but not confirmed at a kill is no longer stored twice, an outage no
longer fills the queue of a million lines, which discards, and a stop during an outage takes 20 s instead of 90.

In one run, a backlog of 950,000 lines was stored once through ten kills.

The documented `--batch-size` is 512 KiB, because another tester showed that a backlog stalled for good behind nginx's default body limit.

## Failed attempts

- With `queue.checkpointInterval="1"` on the main queue, one run had not stored every line after 60 s.
- The first spool was an SQLite database, written once for each transaction. A second tester lost up to 999 lines with each SIGHUP of Debian's log rotation, and with any kill of the
  program: rsyslog continues a transaction in the next program without its earlier lines. The program now ignores SIGHUP, and uses no transactions.
- That database could not delete on a full disk, and the 256 MiB that it left free for this kept a small disk's backlog in memory, which a restart lost. The same tester showed both.
  Without any reserve, the spool took the space that nodes on its disk need, and then could never drain. So only a spool of under 64 MiB, or one at a stop, may use the last 384 MiB.
- A stop right after a burst of 1,500,000 lines lost the last 28,000 to 50,000, also with a long `queue.timeoutShutdown`. The action's queue was full, and rsyslog seems
  not to wait for room during a stop. Without that queue, a full disk would block every other output. The page names this limit.

## Cost

The spool can take all but that reserve. At a stop it can take that too, and a node on its disk then needs an operator to free space. A kill of the program alone between a line's write and its confirmation repeats that line; confirming first would lose it.
`omelasticsearch` keeps the bug.

## Test

`test_rsyslog_stores_lines_once_if_it_is_killed_while_it_drains_a_saved_backlog`, which is expected to fail with `omelasticsearch`, `test_rsyslog_loses_nothing_if_its_program_is_signalled`,
`test_large_spool_leaves_a_reserve_until_rsyslog_stops`, `test_small_spool_uses_all_free_space_and_continues_on_a_full_disk`, `test_rsyslog_stores_a_backlog_behind_the_default_body_limit_of_nginx` and `test_rsyslog_program_repeats_the_batch_of_a_killed_one_under_its_key`.

The loss at a stop is open. `test_rsyslog_loses_nothing_if_it_stops_while_its_program_is_behind_a_burst` is expected to fail with a queue of 500 lines, where one run
stored 1,554 of 20,000. It passes with the documented size.
