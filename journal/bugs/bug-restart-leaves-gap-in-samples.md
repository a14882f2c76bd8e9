# A restart of all holders left a gap in recorded samples

**Found by** a model, as a documented limit.

**Cause.** The last written time existed only in memory, so a rule without a checkpoint began at the present.

**Fix.** Each node saves those times every 10 s. A holder that finds no checkpoint on any node replays from its saved time, for up to an hour. The file is only a lower bound, so an old or missing one is harmless: Prometheus
refuses or ignores the repeated samples.

**Rejected.** Always replaying an hour would give a new or edited rule samples from before it existed. Saving the whole state would write every recorded series' labels.

**Cost.** One small synced file every 10 s on a node with recording rules, and a few refused requests after such a restart.

**Test.** `RulerFaultTest.WritesTheSamplesOfAnOutageOfAllHolders`, and `test_samples_have_no_gap_after_all_nodes_restart` for the file.
