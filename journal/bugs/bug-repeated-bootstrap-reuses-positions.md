# `bootstrap --repeat` gave out the lost cluster's positions again

**Found by** an independent tester (a model) of restores.

**How it showed.** A restored cluster lost all disks, and was restored again from its configuration. It answered 200, without the lines, to the `min_positions` of a lost insert. A cluster that was not restored had the same fault.

**Cause.** The first position was selected once, by `cluster init`. The command's check cannot tell erased nodes from nodes that never started.

**Fix.** `cluster.toml` records the first position of each bootstrap. A repetition starts 100 epochs later, at a random offset, and uses no clock. In a restore, the store's log is the seeded one and a second `StartEpoch`, so the nodes need no new files.
Refusing `--repeat` for a restore was simpler, but the loss of an unused store would then cost a whole restore.

The position is saved before the first write to the store. That also lets a killed `--repeat` be repeated: the nodes get a map from that write, and the repetition used to refuse them for it.
A repetition no longer checks the objects of shards that have started, which may have deleted some.

**Cost.** Positions grow by about 10^14 with each repetition.

**Tests.** `test_bootstrap_and_its_repetition_after_the_loss_of_all_disks` in `tests/cluster/test_killed_commands.py`, and `InterruptedRestore.RepeatedBootstrapRefusesThePositionsOfTheFirst`. Three in ten restores of the random seeds start in this way.
