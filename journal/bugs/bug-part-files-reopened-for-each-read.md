# Queries over thousands of parts timed out

**Found by** the acceptance scenarios `clone_5000_parts_from_one_peer` and `drain_backlog_of_12000_parts`, on a loaded host with a file limit of 20,000.
The load was blamed at first. Run side by side, `1eb9553` passed the first scenario and `5b6df56` failed it, with 1.9 times the CPU samples.

**Cause.** The descriptor budget keeps about 1,000 files open at that limit, and `FilePool` opened each further file again for every read.

**Fix.** Further files borrow half of the descriptors that client connections are not using, up to the quarter of the limit that `1eb9553`
kept open. The HTTP server takes them back as it admits connections. Beyond those, the 16 most recent files stay open.

**Failed attempt.** With only those 16, each query still opened most parts once, and took 1.5 times the CPU of `1eb9553`.

**Cost.** Past about half of the connection limit, every second new connection closes a file on the event loop.

**Tests.** `FilePoolTest`, and `test_connections_within_the_limit_leave_descriptors_for_queries` in `tests/cluster/test_descriptors.py`.
