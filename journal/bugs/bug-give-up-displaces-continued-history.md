# A returning give-up displaced the history that was in use

**Found by** a model's review of the guarantees' limits.

**How it showed.** Two given-up replicas continued a shard after the store and the third replica had lost the give-up, and the cluster grew.
When a node returned with the record, every node adopted its map, which lacked the new routing. No log was usable, and the only way on,
`--allow-data-loss`, quarantined every line of the shard.

**Cause.** A history without a give-up is an ancestor of every lineage, however far it has gone since. Logs had an exception for running
voters, but the map was replaced by gossip before `restore-log` could ask.

**Options.**

| Option | Result |
|---|---|
| A plain `restore-log` creates a lineage if a node is silent | The replicas need no `restore-log` to continue: all three answer, and only one log is empty. It would also suspend the expiry. |
| Refuse the map only while the store has the node's own | A further loss of the store lets it through. |
| **A map that drops a routing change of an earlier lineage comes only from the store or from `restore-log`** | Chosen. Refusing gossip equals losing it, so no safety rule depends on the difference. |

**Fix.** `drops_routing` and `ClusterDirectory::adopt_peer_map`. The side that disagrees with the store serves nothing, and `restore-log` offers
both lineages unless the store already has the later one.

**Cost.** Nothing tells a change after the give-up from one that the give-up has lost. So if a machine with a lost change returns while the store is lost
too, `restore-log` asks for `--keep-lineage`, which it did not before.

**The same mistake for logs.** The exception for running voters ended with their restart. After a power cut, a plain `restore-log` then kept the give-up's log
without asking. Two unfenced voters now also count if each has a block that the give-up's logs lack. So two given-up replicas that return together while the store
is lost need `--keep-lineage` too. `SmallStates` had required that no choice is asked for in those states, and now requires the choice.

**A bug of the first fix.** The returning node now keeps its map for long, and its gateway trusted replies of an earlier lineage. By reading, it would route by its own
meaning of their routing version. It now refuses such a reply while the store lacks its lineage (`GatewayTest.RefusesTheRoutingOfAnEarlierLineageWhileTheStoreLacksTheGiveUp`).

On real processes, release 0.4.0 omitted acknowledged lines after the node's return and `restore-log --allow-data-loss`. With the fix, the command refused, and `--keep-lineage` kept every line.

**What remains.** A store that is restored to a snapshot with the give-up selects that history. So does `restore-log` if only one log of the continued history is left.
Both equal the ordinary return of a given-up machine, and the later blocks are appended or quarantined.

**Tests.** `ContinuedHistory.HistoryOfGivenUpReplicasOutlastsTheReturnOfTheGiveUp`, `NeedsAChoiceAfterAFurtherLossOfTheStore`, and `GivenUpVoters`.
