# `logcli --tail` skipped lines when it reconnected

**Found by** an independent tester (a model) of clients.

**How it showed.** Lines were missing after the tail's node had restarted, or after its reader had paused for 40 s.

**Cause.** Loki's protocol has no cursor. logcli reconnects with its last line's timestamp as `start`, and got only the
newest `limit` lines since then.

**Fix.** If a request from logcli has a `start` that is a matching line's timestamp, all later lines follow. Other clients
keep the documented `limit` and inclusive `start`, since a first request looks the same as a reconnection.

**Cost.** Lines that share that timestamp are repeated. A line that arrives during the gap with an earlier timestamp is still
missed, and `limit` still applies if logcli had received no line.

**Test.** `test_logcli_reconnection_gets_every_later_line` in `tests/cluster/test_tail_completeness.py`.
