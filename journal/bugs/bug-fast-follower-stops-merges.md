# A follower's fast clock stopped merges

**Found by** an independent tester (a model) of the core.

**How it showed.** With one follower 40 days ahead, 600 inserts left about 400 parts, which stayed after the clock was corrected.

**Cause.** A part took the later clock of the writer and of the first peer to stage it. The race between the peers made the insert
times alternate, and no merge may span over an eighth of the retention.

**Fix.** If that peer is ahead by over 1/64 of the retention, the writer asks the other one, and uses the earlier of the two. The race could
already give that result, so no line expires sooner than it could before. Unlike [the median](bug-fast-clock-delays-expiry.md), it
uses no remembered reading, and never goes below the writer's clock. Merging across wrong times was rejected, because the result would carry the
wrong time for all of its lines.

**Cost.** One more round trip for each part while a clock is that far wrong. Parts that already alternate stay unmerged.

**Test.** `Retention.FastClockOfAFollowerDoesNotStopMerges`.
