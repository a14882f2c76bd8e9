# A keyless batch was stored twice after its node was paused

Found by an independent tester (a model) of the clients. The client retried throughout a pause of 125 s.

**Cause.** `BatchKeyPool` expired keys by the clock, although no retry could renew them.

**Fix.** It counts its own timer's ticks, so a pause counts as one second.

**Cost.** One timer a second while it holds keys.

**Test.** `PausedBatchKeyPoolTest`.
