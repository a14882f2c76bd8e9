# A request's bytes did not sum exactly across a routing change

**Found by** the acceptance suite's combined scenario, with seed 12.

**How it showed.** After growth and failures, one tenant's `received_bytes` was one byte too low.

**Cause.** By reading: the gateway divided a request's bytes among its pieces, and carried each remainder to the next piece. If some pieces were stored and the rest were split again, the second split started without the first one's remainders.

**Fix.** Each line has a fixed share: the request's bytes divided by its lines, and one byte more for as many of the first lines as the remainder. `RowSink` counts those lines for each piece, and a new split keeps them first in their pieces.

**Options.** Giving the whole remainder to one service costs nothing for each line, but if only that piece is stored, a single line can count a thousand bytes too many.

**Cost.** One increment for up to every line. During the upgrade, a request that a gateway of release 0.4.0 stored in part and a newer one completes can be off by less than one byte for each of its lines.

**Test.** `tests/unit/ingest/usage_shares_test.cpp`.
