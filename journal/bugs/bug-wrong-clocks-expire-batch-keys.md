# Wrong wall clocks expired batch keys

**Found by** an independent tester (a model) on real processes, and by a seed of the simulator.

**How it showed.** One replica's clock ran fast and was corrected, and then the writer's ran fast. A retry that was seconds old was stored again. So was one after a jump of all clocks.

**Cause.** The window's hour came from the median of three clocks. An idle shard keeps its last reading of a peer's clock, so two clocks that were wrong in turn counted as wrong together.

**Fix.** A block leaves the window only once its [measured age](../wall-clocks.md) has reached the window too. The same holds for the keys of expired parts.

**Limits.** Whether a shard has forgotten the keys of a stated age beyond the window is still decided by two wall clocks. Measured ages omit an outage of all replicas, so they would refuse every batch that has waited through one.
A merge of over 3,600 blocks also drops keys by their wall-clock times, which matters to a writer that loads its index afterwards.

**Cost.** Keys stay a 64th of the window longer.

**Test.** `WrongClocks.RetryIsRecognisedAfterAJumpOfAllClocks`. Seeds now move all clocks together beside a window of four blocks.
