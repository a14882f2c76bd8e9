# An incomplete give-up stored retries twice

**Found by** an independent tester (a model) of the core.

**How it showed.** A give-up lost an `add-shards`, restored shard 0, and refused shard 1. Retries went to shard 0 under the old routing. The machine returned, its map
won, and the added shards had the first copies.

**Cause.** Only a complete restore makes its map outrank the absent machine's, but each shard took inserts as soon as it was restored.

**Fix.** A give-up first checks every shard. If shard 0 may lose entries and any shard is refused, it restores none. A repetition also records a give-up whose last step
failed, from the time in the logs.

**Rejected.** Raising the count after a partial restore would leave the refused shard with a fence that the map lacks.

**Cost and limits.** One more round of reports. The other shards wait for the machine or for `--allow-data-loss`. If a fault interrupts the command, it must be repeated
before the machine returns.

**Test.** `tests/simulation/incomplete_give_up_test.cpp`.
