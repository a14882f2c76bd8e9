# A Loki read could report no position

**Found by** reading.

**How it showed.** The positions of a few thousand shards fit no header, and Loki's bodies had none.

**Cause.** The header is limited to what proxies accept.

**Fix.** The body then has `positions`.

**Cost.** Such a response packs its positions twice.

**Test.** `LokiBodyHasThePositionsThatFitNoHeader` in `tests/unit/server/responses_test.cpp`.
