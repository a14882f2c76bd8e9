# An answer mixed the rules of two releases

**Found by** an independent tester (a model) of upgrades.

**How it showed.** With one of three nodes upgraded from 0.1.0, `{} |= "timeout"` returned some of the events that have no
message, with status 200. A comparison of about 60 queries on both releases also found differences in numeric filters,
parsers, templates and non-ASCII names.

**Cause.** Each replica evaluated the query text by the rules of its own release.

**Fix.** A scan names a rule set, and an upgraded replica reproduces the results of that release. It infers the set for an older
gateway. At format version 1, an upgraded gateway asks for the rules of 0.1.0. At version 2 it asks for its own, and starts again with
those of `1eb9553` if a replica of that release answers. An answer that has begun skips such a replica. The gateway's own `without` follows
the same rule set.

Most differences are one condition each. The `json` and `logfmt` parsers of 0.1.0 are kept whole, since they accept other malformed
lines. A comparison of 3,000 random queries on 400 irregular lines, on each release and then with three of four nodes upgraded,
found three more differences, which are fixed.

**Failed attempt.** The first fix reproduced only text filters of 0.1.0, and sent any other query to the replicas of one release. Those
queries got 503 whenever neither release had a replica of every shard, and the fault scenario `upgrade` failed (OP30).

**Cost.** Until the raise, parsers read lines instead of columns, as in 0.1.0. Beside `1eb9553`, a query at an upgraded gateway
runs its first round twice.

**What remains.** A replica of `1eb9553` keeps the faults that depend on its parts and indexes: it can miss an id after an escape or a
very long service label, and orders tied samples arbitrarily. Refusing its replies would fail queries during the upgrade, and so would
refusing only the affected ones: any id that starts with `b`, `f`, `n`, `r` or `t` may follow an escape. A gateway of that release asks it anyway.
`ReplicaOfTheFirstVersion2FindsAnIdAfterAnEscapeOrIsRefused` and `ReplicaOfTheFirstVersion2OrdersTiedSamplesOrIsRefused` are expected to fail.

**Test.** `tests/unit/query/mixed_release_test.cpp`, and the fault scenario `upgrade`.

A later tester (a model) showed that the gateway's own `without (año)` dropped nothing under the rules of 0.1.0, whose shards fold the name. It now compares the
folded name (`GatewayExcludesANonAsciiNameThatVersion1Folds`).
