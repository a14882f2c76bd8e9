# A restored log had a fence whose routing change was lost

**Found by** a model, as an open case of [the routing's design](../service-spread.md).

**Cause.** A fence named only a version. If a give-up took shard 0's record of that change, and no node had saved the map,
the shard stayed fenced at a version that another change could take.

**Fix.** A fence carries its change, and `restore-log` copies it to the map. If several changes are missing, or the fence is
from an earlier release, it refuses the give-up.

**Cost and limits.** A replica reads the map before it logs a fence. `--allow-data-loss` overrides the refusal, and the
shard then fails until the routing reaches that version.

**Rejected for several changes.** Keeping the change of every fence leaves gaps, because a change that moves none of a shard's services
logs no fence there. Making the proposer save its map first does not help when the kept log is a follower's. Making every replica do so would stop
a follower that cannot reach the store from confirming inserts. These were reasoned through, not built.

**Second fix.** A fence also carries the changes since the shard's previous fence, which closes those gaps, and the state keeps the last 32.
That adds at most 24 kB to an entry and to a checkpoint. The whole history, up to 768 KiB, would not fit the store beside that of every other shard.

**Why the rest is refused.** A fence of `1eb9553` never held its change, so no reachable disk says which services moved where. A substitute change would split a retried batch differently, and store lines twice,
which needs the operator's consent. A limit above 32 only moves the other case. Neither was built.

**Tests.** `LostRoutingChange` in `tests/simulation/routing_test.cpp`. Its test of 33 changes is expected to fail, and so is
`FenceOfAnEarlierReleaseNeedsNoConsentToDataLoss`.
