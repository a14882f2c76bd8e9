# One routing label for each API

## Problem

A line is stored under one service, but `service` and `service_name` could each mean a pushed value instead. A selector asked only the
named service's group, so each batch with such a line also wrote an alias row to that group. The row and the line were in different
shards, and therefore not atomic: a partly stored batch, expiry, a give-up, a backup and a late retry each separated them. Every fix
added a horizon that estimated when a row might be missing (`bugs/bug-alias-*.md`). The estimates still missed lines, replayed some in tails,
and made ordinary selectors need every shard after any expiry or give-up. A stream `{service_name="x", service="y"}` was also displayed
with `"service":"x"`, which `{service="x"}` did not match.

## Decision

A query skips a shard only by a label that always equals the routing service: `service` natively, and `service_name` under `/loki`.
A conflicting value gets a suffix. The other name keeps its meaning and asks every shard, where the alias row of the line's own block is the index.

| Option | Result |
|---|---|
| Both names always equal the service | Every selector stays cheap, but Loki dashboards on a pushed `service` label become empty without an error. |
| Commit the alias row before the line | A second round trip for such inserts, and expiry and give-ups still separate the two. |
| No alias rows, with a scan of the services for the other name | Simplest, but each of the other shards then lists all its services. Not measured. |

## The upgrade

The first plan let upgraded replicas apply the new rule at once. An answer would then have had the lines of one rule from some shards,
and those of the other rule from the rest, which is wrong under both. So each request names its `LabelRules`. The gateway takes them from the
format version, and keeps them for all pages of an answer. A deletion's scope carries those of its dry run. Cursors at first did not,
and a page after the raise repeated 7 of 60 tied lines, because a cursor's ordinal counts matches. A page's cursor now keeps its rules, and a tail's does until it has finished its blocks.

Before the raise, upgraded gateways ask every shard, and upgraded replicas make a gateway of 0.3.0 do so by an unbounded horizon.
The first version asked the group, and all shards only if a reply had an alias or a short horizon, to spare every query the cost below for as long
as the upgrade lasts. An independent test showed that it missed a line dated far ahead whose remote alias row had expired, which 0.3.0 found,
and that it missed and then replayed a line of a partly stored batch. Nothing on the alias's shards tells that such a line exists, so no cheaper rule is exact.

Remote alias rows are still written until the raise, for a gateway of 0.3.0 that happens to ask only replicas of 0.3.0. That pair keeps its release's misses.
It can also miss a future-dated line whose remote row an upgraded node has stored or expired, since those no longer record the line's time.

On five nodes with 12 shards, each answer through each gateway equalled that of a pure 0.3.0 cluster at every stage of a rolling upgrade, that of
one of the two releases during the raise, and that of a pure 0.4.0 cluster afterwards. Tails that spanned the upgrade had each line once.

## Cost

Three nodes with 60 shards on four cores of a host with a load average of 58, and 600,000 `incident` lines. CPU time of all nodes for each query of a service with about 400 lines,
in ms, as the median and range of five alternating rounds of 100 services:

| Query | 0.3.0 | This design |
|---|---|---|
| `/loki`, newest 100 lines of `{service="..."}` | 1.67 (1.23 to 3.74) | 7.79 (7.20 to 13.01) |
| `/loki`, count by level of the same | 1.24 (0.71 to 1.40) | 8.09 (7.28 to 9.66) |
| `/loki`, newest 100 lines of `{service_name="..."}` | 1.19 (1.13 to 4.80) | 1.17 (1.12 to 4.62) |
| `/loki`, count by level of the same | 0.77 (0.73 to 1.38) | 1.22 (0.91 to 1.83) |
| Native, newest 100 lines of `{service="..."}` | 1.25 (1.07 to 4.84) | 1.25 (1.13 to 4.50) |
| Native, 20,000 lines of the busiest service | 209 (197 to 245) | 204 (128 to 245) |

So the other name costs about 0.11 ms for each further shard. The benchmark selects by the routing label: it made 31.3 shard requests for each query before, and 30.5 after.

## Shown names

The renderer chose its suffixes alone, so filters knew only some of them, and a scalar beside an object of its name repeated the key.
`ShownFields` now decides the keys for both. A filter on a name that may be a renamed one consults it, unless exactly one label has that name.
Reading rows for every `_raw` name would have slowed filters on the common stored `level_raw`, so those stay on columns in the granules without the source name.

The first version of the property test demanded that a filter match only displayed names. A scalar that is displayed as `host_raw` still matches `host` too,
as it does under `/loki`. Removing that would break queries for no gain, so the test allows it, except for the built-in names.
