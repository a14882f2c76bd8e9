# Replicas took a returning holder's entries, whose files it had deleted

Fixed. Seed 2432 of an earlier simulator is one of several that showed it.

**Cause.** The given-up node returned during `restore-log`. The other two took its entries up to its `FenceRouting`, which they refused: positions 266 and 267 of one shard, and 120 to 122 of another.
Those named a merged part and a mask that the holder had replaced since. `restore-log` kept that log without `check_kept_parts`, because every node had answered, and all three replicas became `lost`.

**Fix.** Since "Take no entries before a refused routing change, and read no superseded stub without its object", an exchange with a refused routing change is refused whole.
That it covers seed 2432 follows from the trace only: the seed has other faults now, so its passing proves nothing.

**Second fix.** A reply holds at most 1,024 entries, and one that ended before the routing change was still taken. That needed `--log-retention-entries` above its default of 1,000. A full reply now also carries the sender's later routing entries.
The receiver cannot apply them, because they do not follow its head, but it judges the reply by them. Release 0.3.0 ignores them for the same reason, so the message has no new field.

**Test.** `NoEntryIsTakenFromAReplyThatEndsBeforeTheRefusedRoutingChange`. Without the fix, the remaining replica advances by 1,024 entries.
