# With one slow clock, `set-retention` promised to delete 0 lines

**Found by** an independent tester (a model), on real processes.

**How it showed.** With one replica's clock an hour behind, the preview counted no line, and the command deleted them all.

**Cause.** The preview used the earlier of the gateway's and one replica's clock, but any two replicas may drop a part.

**Fix.** It asks all replicas. A part counts if any of them has measured that it is old enough, which every drop needs, or if it has expired by
their median clock. With a replica down, the later of two clocks counts. The parts come from the replica with the highest position.

**Options.** The latest clock alone would claim every line under one fast clock, and miss parts with a future insert time.

**Cost.** Four requests for each shard instead of one. A frozen replica delays the preview by a timeout.

**Test.** `WrongClocks.PreviewCountsEveryLineThatMayExpire`.
