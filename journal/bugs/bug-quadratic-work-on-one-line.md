# `decolorize` and the renderer took quadratic time on one line

**Found by** an independent tester (a model) of queries.

**How it showed.** Four queries of one line of a few MB held the workers of all replicas for minutes, and other tenants got 503.

| Line | Cause | Fix |
|---|---|---|
| Terminal hyperlinks that end with `ESC \` | `decolorize` searched the rest of the line for BEL at each, outside the `WorkGuard`. If it found one, it removed all text up to it. | Either terminator ends the sequence, and each match is guarded. |
| 120,000 empty `detected_level` fields | The renderer compared each with all fields. | A set of paths |

**Cost.** Under the rules of `1eb9553`, during an upgrade, the first line gets 400 for its CPU time.

**Tests.** `DecolorizeRemovesHyperlinksInLinearTime` and `EmptyAliasFieldsAreRenderedInLinearTime`.
