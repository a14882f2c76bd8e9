# An export with logcli omitted lines, and exited with 0

**Found by** an independent tester (a model) of clients.

**How it showed.** `logcli query --limit 0` printed 9,982 of 10,000 events with one message, three in each millisecond.

**Cause.** logcli starts each request at the last timestamp that it has printed, and discards the lines of that timestamp whose text it has
printed. It does not compare labels. An event's line is only its message, so distinct events are equal to it, and a page could end among them.

**Options.**

- *End the page before its last timestamp.* If the next page holds only the overlap and a cut timestamp, logcli prints nothing and stops with 0.
- *Always complete the last timestamp.* With the default `--limit 30` and 37 lines a second, logcli then exits with 1, because the overlap fills a batch.
- *Tell an export from a limited query.* Their requests are identical until the page after the cut.
- *Chosen:* for logcli, a response adds the later lines that equal one of its lines in timestamp and text, while fewer than `limit` lines have
  that timestamp. A larger group cannot be paged. It is cut as before, which is right for a limited query, and the request that starts at it gets 400.

**Cost.** A request of logcli scans for twice its limit, and may print more than `--limit` lines. A `--forward` query that starts exactly at a
timestamp with `--limit` lines, some of them equal, is refused, because it cannot be told from that follow-up request.

**Test.** `LogcliPage.ExportIsWholeAndFailsOnlyIfATimestampFillsABatch`, and `test_export_has_every_line_with_an_equal_text_or_fails` with the real logcli.
