# An idle shard never forgot the keys of an expired part

**Found by** a model that read [the earlier fix](bug-retry-after-expired-deletion.md); reproduced in the simulation.

**How it showed.** Over an hour after a part with deleted lines had expired, its batch was still acknowledged as a duplicate, and nothing was stored.

**Cause.** Only the expiry of a later part removed such keys from the shard's state.

**Fix.** Once all of them have left the deduplication window by two machines' clocks, a `DropRange` without blocks removes them.

**Cost.** One log entry. Without a later expiry, a key stays until the newest one has left the window.

**Tests.** `ExpiredDeletion.IdleShardForgetsTheKeyAfterTheWindow`, with the control `FastClockDoesNotForgetTheKey`.
