# An answer mixed the rules of two releases

**Found by** an independent tester (a model) of upgrades.

**How it showed.** With one of three nodes upgraded from 0.1.0, `{} |= "timeout"` returned some of the events that have no
message, with status 200. A comparison of about 60 queries on both releases also found differences in numeric filters,
parsers, templates and non-ASCII names.

**Cause.** Each replica evaluated the query text by the rules of its own release.

**Fix.** At format version 1, a scan asks for the old rules, and so does every scan of an old gateway. An upgraded replica
reproduces them for selectors, text comparisons and line filters. It refuses them for any other query, with an error that makes
a gateway try the next replica. For those queries an upgraded gateway first asks the nodes for their release, and uses only
the replicas of one.

Refusing every line filter would have been simpler, but in a half-upgraded cluster of 60 shards nearly every query has one
shard without a replica of either release. Reproducing all old rules would have meant keeping the old pipeline.

**Cost.** Until the raise, the other queries take one more round trip, and get 503 if no release has all their shards.

**Still open.** A Loki stream spells a non-ASCII field name as the release of its replica does. Releases of format version 2
are not told apart, so an answer has an older one's bugs on the shards that it serves: beside `1eb9553`, a bare `json` stage
adds labels to only some events without a message. Refusing that mix would fail nearly every parser query of a large cluster
during its upgrade.

**Test.** `tests/unit/query/mixed_release_test.cpp`.
