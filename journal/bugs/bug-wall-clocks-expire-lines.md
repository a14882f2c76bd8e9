# Clocks that were wrong together expired every line

**Found by** an independent tester (a model), on real processes. The guarantees had excluded two wrong clocks.

**How it showed.** All clocks jumped 31 days ahead for 20 s, or all machines booted 400 days ahead. Lines that were seconds old were dropped.

**Cause.** Expiry subtracted an insert time from two wall clocks, which usually have one source. The expiry of a tenant's rows, and
the discarding of a returning machine's blocks, did the same.

**Fix.** Each also needs an age that a monotonic clock has measured. [wall-clocks.md](../wall-clocks.md) has the design and the rejected options.
`check_expiry` tests that age again just before each `DropRange` and each expiry's mask, and keeps the data if it fails. The same audit
found that a rebuild kept the clock readings of replaced replicas, so that one machine's clock could count twice. `replace_chain` now forgets them.

**Wrong guess.** A restored backup first took its ages from the insert times. A random seed then restored parts that slow clocks had stamped, and
dropped them at once. Backups now hold the measured ages.

**Cost.** Lines outlive their retention by up to a 64th of it, and by the time in which all replicas of their shard were down. No fix
can avoid the latter: a restarted node cannot tell an outage from a fast clock. An idle shard rewrites its local log, and asks its two peers for
their ages, every five to ten minutes. The log's header, the replica status and a backup's manifest have new trailing fields.

**Tests.** The suites `WrongClocks` and `BlockAges`, and `GuaranteeLimits.LineOutlivesTwoFastClocks`, which was expected to fail. Random seeds
move all clocks together, also during a power cut. Their planted bugs are `drop-by-wall-clocks`, `expire-tenant-by-wall-clocks` and
`age-blocks-at-restart`. They replace `drop-by-one-clock` and `expire-tenant-by-one-clock`, which no longer lose a line.
