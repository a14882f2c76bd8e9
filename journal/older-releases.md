# A release runs beside its predecessor only, and emulates nothing

**Problem.** Upgraded nodes reproduced the query rules, decoders and part format of 0.1.0 and 0.2.0, so that any mix of three releases could serve.
About 170 files had a branch for that, every query fix needed a second implementation of the old behaviour, and five known bugs existed only in such a mix.

**Decision.** A release reads every stored format, and exchanges messages only with the release before it.

## Refusing 0.2.0

0.2.0 and 0.3.0 send the same Hello and Welcome. Only the reply to `NodeSettingsRequest` differs.

| Option | Verdict |
|---|---|
| Let the settings negotiation find the old node | Only the first node negotiates, every 200 ms. Until then the old node votes and answers. |
| Probe in the handshake of outgoing connections only | An old writer or gateway could still call a new node. |
| Delay the Welcome until a call back has succeeded | It takes five round trips, and the caller gives up after 500 ms. That would fail requests of 0.3.0 across sites. |
| **Probe on outgoing connections; welcome an incoming one at once, and hold its requests until a call back succeeds** | Chosen. Heartbeats continue meanwhile. |

A refused node is thus the same as a partitioned one, which the protocol tolerates. The cost is one round trip for each connection to or from 0.3.0, and that
a node of 0.3.0 cannot call a node that cannot call it.

## Format version 1

A node of 0.3.0 follows the rules of 0.1.0 while the map has version 1, so there a node talks only to its own release. Raising in two steps, first to 2,
was rejected: it serves only a cluster that runs three releases. Not starting the replicas before the raise was rejected too, because a lost node holds the raise back,
and retiring it needs them, as does `restore-log`. So only the routes that handle lines are refused. With a node absent from the start, `replace-node` did not end within a minute; `restore-log --give-up` did, so the manual names that. `confirm_format_version` went with the last request whose meaning depended on the version.

Since no code protects a downgrade to 0.2.0 any more, every data directory gets format version 3 at its first start. 0.3.0 opens that.

## Version 1 parts

The writers are gone, so random tests can no longer make such parts. The readers, their merges with newer parts and the index shortcuts are tested on stored parts.

## Retirements without a record

[Those of older releases](bugs/bug-retirement-without-record.md) are now covered by one file, with a position for each shard that the node does not hold.
The plan was to write it at the raise, from the store. It is written at the first start instead, which is earlier and needs no gate, because 0.3.0 ignores the file. The position comes from a current replica, and only once two
replicas have fsynced it: the store's head could be lost in a power cut, after which `restore-log` would ask for consent to a loss that never happened.

The rule of the saved map did not become dead. It still covers a node until its file is complete, and so a cluster whose store was rolled back before the upgrade. It also covers a shard that was placed on the node during the inference: the first version skipped those, and a fork that arrived before the replica had opened gave a stale read. It no longer applies otherwise, which removes its cost.
A quarter of the random seeds repeat the inference at each start, but keep the real records, so only scripted tests depend on the file. A planted bug that records a position 1,000 too high survived 600 seeds, and was not kept.
That first left a node open that had saved a fork of the map while it still ran the older release, and the tests had been reordered to avoid it. A reviewer (a model) restored their order.
The saved map cannot be trusted to name the successors, so the rule now asks every storage node. It applies only to a node without a log whose file is incomplete.
The first version took each node without a replica for a retired one, and ten of 31,551 seeds then left a new shard waiting for `restore-log`.
Nothing can repair a second history that had already started under the older release.

## Positions of a shard that 0.2.0 added after a restore

Both clusters counted from 0, so no rule can tell their positions apart. After the raise, such a shard appends a `StartEpoch` that refuses all of them, and then looks like a shard that a later release added.
The first version checked the live map at all times, and a tester (a model) showed that a repeated `restore-log` made any cluster match. It now checks only the map from before the raise, and only a log without a `StartEpoch`, so it misses a shard that `restore-log` has rewritten since.
Its own tails end once. Adding an offset wherever a position leaves or enters the API was rejected, because that touches every cursor and scope.

## The rolling upgrade from 0.3.0

The `upgrade` fault scenario ran four times on four cores of a host with a load average of 50 to 65. No run lost or duplicated a line, or gave a wrong answer.

| Run | Longest acknowledgement | Failed queries |
|---|--:|--:|
| 1 | 28 s | 25, and 12 violations of the health check |
| 2 | 25 s | 7 |
| 3 | 1.1 s | 0 |
| 4 | 1.7 s | 0 |
| Control: 0.3.0 to itself, at a load average of 39 | 0.7 s | 0 |

Run 1 stalled with one node upgraded, and run 2 just after the raise. In both, the gateway's link window had no room, which late round trips on a starved host cause. That explanation is not proven.
