# A restored log had a fence whose routing change was lost

**Found by** a model, as an open case of [the routing's design](service-spread.md).

**Cause.** A fence named only a version. If a give-up took shard 0's record of that change, and no node had saved the map,
the shard stayed fenced at a version that another change could take.

**Fix.** A fence carries its change, and `restore-log` copies it to the map. If several changes are missing, or the fence is
from an earlier release, it refuses the give-up.

**Cost and limits.** A replica reads the map before it logs a fence. `--allow-data-loss` overrides the refusal, and the
shard then fails until the routing reaches that version.

**Test.** `Routing.ChangeThatOnlyAFenceRemembersReturnsToTheMap`.
