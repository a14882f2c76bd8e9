# Exports failed a cheap query that passed a long line

**Found by** an independent tester (a model) of recent fixes.

**How it showed.** While unread exports held `--total-query-memory`, a search of 7 ms got 503 from every replica if its service had a line of 6 MB.

**Cause.** [The charge for decoding such a line](bug-long-lines-exceed-query-memory.md) ignored that a query under 512 KiB is exempt from the total.

**Fix.** Such a query decodes the line. The charge still counts, so larger queries are refused meanwhile. Keeping a quarter of the total free would have
lowered the limit for all queries.

**Cost.** Exempt queries can exceed the total by the budget for long lines, a quarter of it. Most scans are that small until they render their lines.

**Tests.** `ASmallQueryPassesALongLineWhileOthersHoldAllMemory`. `DecodingALongLineCountsAgainstTheMemoryOfAllQueries` had required that very refusal. It now
checks the size of the charge, and the refusal of a query of 1 MiB. `AScanBeyondItsGuaranteedMemoryIsRefusedAtALongLine` shows that refusal in a whole scan.
