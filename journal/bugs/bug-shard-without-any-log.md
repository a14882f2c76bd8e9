# A shard that had lost all three disks never took inserts again

**Found by** an independent tester (a model) of the core.

**Cause.** `restore-log` needed one log to keep, even with `--allow-data-loss`.

**Fix.** With that flag, and two of the nodes running, it fences them and starts an empty log in a new epoch, which refuses
every earlier position. The epoch exceeds the map's, which a restore raises to every shard's; a tester found that the first
version reused one. A disk that returns has its blocks recovered like any abandoned branch.

**Test.** `SupersededReplicas.ShardWithoutAnyLogRestartsEmptyOnlyWithConsent`.
