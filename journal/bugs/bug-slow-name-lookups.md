# Slow name lookups and silent addresses kept nodes apart

**Found by** an independent tester (a model) of external services.

**How it showed.** The slow lookup of one dead host stopped connections between healthy nodes. With lookups of over 0.5 s a node never
connected. A host's second address was never tried if its first dropped packets.

**Cause.** All lookups shared one thread and one queue, and a result that came after its caller's timeout was discarded. The first
address had the whole timeout.

**Fix.** Each address has at most one lookup, on a thread of its own, and its result is kept. Every attempt starts a new lookup, and
uses the previous result if that takes over 100 ms. A plain cache with a lifetime was rejected, because it would delay a replaced machine's
new address. Connections to a host's further addresses start within 200 ms, and the first to succeed wins.

**Cost.** A connection may go to a previous address once, while the name server is slow.

**Tests.** `tests/cluster/test_host_names.py`.
