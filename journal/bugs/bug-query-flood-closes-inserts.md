# A flood of queries closed the new connections of inserts

Found by the runs of [the main job](../main-job.md). Inserts from the flood's address took over 20 s, and got no 503. **It remains** while a flood
opens connections faster than the gateway can shake hands, since an insert looks like a query until then.

## Cause

The flood's sockets got a tenth of the event loop, and each query was read only to wait or to be refused late. So its client never had a free
connection, and opened another for nearly every query. The gateway closed all new connections of that host for as long as any of its sockets waited.

## Fix

While such a host is backed up, its queries are refused right after their headers, and that may take half of the event loop. Its client then reuses
its connections. New ones are closed only while the host has over 256 that are unread, and silent ones no longer count as handshakes.

One TLS gateway of a loaded host took 50,000 lines/s and 9,000 queries a second, from an open-loop client with a timeout of 5 s. Each figure is one run.

| Longest acknowledgement | Before | After |
|---|--:|--:|
| The same address, one core | 22.8 s | 1.6 s |
| The same address, two cores | not run | 2.0 s |
| Another address, two cores | 2.5, 2.5 and 1.5 s | 2.2 and 1.8 s; a third run's generator did not finish in time |
| The same, with a connection for each query | 1.8 s | 1.7 s |

Before, 6,300 to 8,000 connections a second were closed throughout. Now that lasts for the first 3 to 6 s, and it recurred once.

**Failed attempt:** closing connections only after a backlog of 2 s. The onset then took 4 to 8 s, and with a connection for each query other hosts'
inserts took 16 s, probably in the listen queue.

## Later reproduction

A TLS gateway that ran for 10 ms in every 40 acknowledged 5,000 lines/s within 1.07 s. With 4,000 queries a second from the same address, it closed new connections, and took up to 3.34 s
and 137 retries. That is one run each. The load simulator, which closes no connection, kept acknowledgements under 1.1 s in seven floods of 10,000 to 70,000 queries a second, four of them with 50 or 70% of the gateways' CPU time stolen.

## Other hosts' cheap queries

**They still fail** if a flood of equally cheap queries fills the replicas' cores. In the load simulator, beside 10,000 queries a second from another address, 400 ordinary ones had 133 failed attempts
with seed 1, and 100 with seed 2. Replicas refused them as `short of CPU`: only the gateway's credits tell hosts apart. The refusals of the main job came from those credits instead. The simulator
does not model the deferral of a flood's sockets, and this was not run on real processes. No fix was tried.

## Cost

Refusals may take half of the event loop, and about a fifth fewer of the flood's queries were answered. This was not run on separate machines, where
the network stack costs more.

## Test

`HttpTest.QueryOfAFloodingHostIsRefusedAtOnceAndKeepsItsConnection`, and `tests/cluster/test_overload_refusals.py`, whose last two tests are expected to fail.
So is `load_simulation_known_bug_other-host-query-flood`.
