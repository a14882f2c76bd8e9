# `logcli --tail` skipped lines when it reconnected

**Found by** an independent tester (a model) of clients.

**How it showed.** Lines were missing after the tail's node had restarted, or after its reader had paused for 40 s.

**Cause.** Loki's protocol has no cursor. logcli reconnects with its last line's timestamp as `start`, and got only the
newest `limit` lines since then.

**Fix.** If a request from logcli has a `start` that is a matching line's timestamp, all later lines follow. Other clients
keep the documented `limit` and inclusive `start`, since a first request looks the same as a reconnection. Their gap was silent. If `limit`
cuts the lines since `start`, the protocol's `dropped_entries` now names the newest omitted one, so the client knows which range to query
(`test_loki_tail_names_the_newest_line_that_its_limit_leaves_out`).

**Cost.** Lines that share that timestamp are repeated. A line that arrives during the gap with an earlier timestamp is still
missed, and `limit` still applies if logcli had received no line.

**No exact fix is possible.** Take lines with the timestamps 5, 1 and 5, in three frames. The connection can break after the first or after the
third, and logcli sends the same request in both cases. One needs two lines and the other none. A node cannot tell them apart, because
frames are not acknowledged and its predecessor may be dead. Sending every later block would trade the missed line for repeats without
bound, since the last line of a frame can be from any earlier block. Both failures have a test that is expected to fail.

**Test.** `test_second_logcli_connection_gets_every_line_from_its_start` in `tests/cluster/test_tail_completeness.py`.
