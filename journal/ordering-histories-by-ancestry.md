# Ordering histories by ancestry

## Problem

A give-up continues without a machine whose log and map may know an earlier give-up. Release 0.3.0 ordered two such histories by time: the map's
`restore_count` rose to the Unix time, and the log with the latest used give-up won. Four patches followed (two agreeing clocks, the store's
incarnation, unused restores, routing that contradicts the map), and three ways remained in which the given-up history replaced the live one. Two had
expected failures in `repeated_give_up_test.cpp`. No rule can be right there: the disks look the same whichever history is the live one.

## Decision

Each give-up has a random id. A `Lineage` lists the kept ids and the abandoned ones; the map and each `StartEpoch` hold one. A history replaces another only if it
knows the other's last id. Otherwise `restore-log` refuses until `--keep-lineage` names one, which is a further give-up. The cost is a command
where 0.3.0 guessed, and 5 s for each give-up.

## Options that were dropped

| Option | Why not |
|---|---|
| A repeated command reuses its record | After a second loss, two forks of one shard would share an id, and the epochs would order them again. Each run that gives something up now makes its own record. A run that needs nothing makes none. |
| Only a give-up's `StartEpoch` has an id | A give-up that reached one disk, and was then overwritten by a plain restore, would outrank the later history when that disk returns. Every restore records the map's lineage, and each report carries its node's, so that a run which missed a map is refused. |
| `StartEpoch` has only the last id | A node can lose its map and keep its log. With the whole lineage in the log, that history is still offered. |
| A later id always wins | Two given-up voters can go on if the store is rolled back before they see the give-up. Two unfenced running voters are therefore offered as a choice. |
| The raise writes a root record | Maps of format version 2 need an order too. The timed `restore_count` serves as the id. Two such maps are incomparable even if one does descend from the other, which costs a needless choice after two give-ups under 0.3.0. Equality alone stopped every upgraded node when a node of 0.3.0 ran a plain restore, which adds 1. A map therefore also knows the three counts before its own. |
| Give-ups under format version 2 | 0.3.0 drops the lineage when it rewrites the map, so they would need the clock. The give-up raises the version instead, without the given-up nodes, and is refused while another node runs 0.3.0. |
| The peer handshake carries the id | Connections outlive a give-up, and the simulator has no handshake. Pieces and query replies carry it instead. |
| The clock as the epoch's offset | It orders nothing there, but a wrong clock repeats a value as easily as a random one. With the id, a position of the other history can lie ahead of the log. A request for it then times out instead of being refused, until the choice starts a higher epoch. |

## Retention

`retention_version` was the time, so that a change after a rollback outranked one that the rollback had hidden. It is a counter now. A give-up lifts it by 2³². Within a lineage,
one hidden change ties with the next, and the longer value wins. Two hidden changes would win with a shorter one, so the version grows only once a shard has logged the previous.
Until then a shortening is refused, and a lengthening keeps the version. Refusing both, as first written, would have kept an operator from undoing a mistaken shortening during an outage.
Making lengthenings take larger steps was tried on paper, and fails because a hidden change can be a lengthening too.

A give-up suspends the expiry even if two running replicas of each shard prove the retention. One rule is easier to operate, and errs towards keeping lines.

## Failures on the way

- The first version decided again after the fence with the store marked as not matching. A shard at position 0 then lost its exemption from the count of complete logs; five scripted tests showed it.
- Seeds found that the store "matches" a log that it has trimmed, also one of another lineage in the same epoch, so that `--keep-lineage` rewrote nothing. They also found that
  a node whose saved map is unreadable for a moment took the store's, and then overwrote its own.
- With a random offset, an ancestor's log can lie ahead of the live one in the same epoch, and then waits for `restore-log`. A give-up after another therefore starts above the map's epoch.
- Eleven of the first 161 seeds lost lines of the kept history. The simulated operator had confirmed a retention of a few seconds; the product was right.
- A choice of two running voters was overridden. The decision after the fence no longer saw them as running, took the descendant as the only history, and quarantined the chosen one's lines.
  No test had chosen that side. Random give-ups on real processes found it.
- The real network has no address for a removed node, and none for a node that only the other history knows. Such a node's history is offered only by a `restore-log` that runs on it, which its message now says.
