# Replicas took a returning holder's entries, whose files it had deleted

Narrowed. Seed 2432 of an earlier simulator is one of several that showed it.

**Cause.** The given-up node returned during `restore-log`. The other two took its entries up to its `FenceRouting`, which they refused: positions 266 and 267 of one shard, and 120 to 122 of another.
Those named a merged part and a mask that the holder had replaced since. `restore-log` kept that log without `check_kept_parts`, because every node had answered, and all three replicas became `lost`.

**Fix.** Since "Take no entries before a refused routing change, and read no superseded stub without its object", an exchange with a refused routing change is refused whole.
That it covers seed 2432 follows from the trace only: the seed has other faults now, so its passing proves nothing.

**What remains.** A reply holds at most 1,024 entries. One that ends before the routing change is still taken, and the shard then needs `--allow-data-loss`.

**Test.** That commit added no scripted test of this case.
