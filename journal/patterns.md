# Patterns, and what has changed

## Problem

`/loki/api/v1/patterns` gave 400, and finding a planted cause with `label_format` and `unless … offset` took 9 s for 4.8M lines. Loki's
counts are approximate. A prototype had clustered templates with Drain at 8 to 13 ns a line for one service and 23 to 33 for all, but Drain depends on the order of its input, and so on
the replica and its merges, and a pattern of it has no filter that returns exactly its lines.

## Choice

Two levels, of which only the first runs on shards.

1. A **signature** is a pure function of a line's text, and gives the same result for the stored template. So it is computed once for each template, and it is a LogQL
   stage: counting by it reuses the fan-out, caches, limits and failover, with no new message or format. The stage on single lines defines the result, and the
   tests compare the column with it.
2. The gateway **clusters** signatures from the top down, and only ever splits on a constant word. The patterns are therefore disjoint for all lines, not only
   for those seen, and a filter needs no exclusions. That takes two wildcards: `<_>` matches only a masked word, and `<*>` any.

| Option | Why not | Built |
|---|---|---|
| Drain on shards, merged at the gateway | It depends on order, and its patterns overlap. | Only the prototype |
| Templates as patterns | One service has over 1,000, access logs nearly one a line, and they differ between format versions. | No |
| Signatures alone | 24M `incident` lines have 63,010 series of level and signature, because names in plain text look like constants. | It is `\| signature` |
| Masking every word with `_`, `-` or `.` | It would remove most of those, but also `pgbench_accounts` and `payments-db`, which are what an engineer looks for. | No |
| For too many signatures: ever shorter prefixes | One noisy service degrades all patterns. | No |
| For too many signatures: a trie that collapses wide nodes on the shard | It is independent of order, but a cached window would keep collapses that lines outside it have caused. | No |
| **For too many signatures: a sample by hash, then a count by pattern** | | Yes. 3M lines of twelve random words took 11 CPU-seconds and 330 MB on a node that was both shard and gateway, and the one real pattern had its exact count. |

The limit that starts sampling counts series and key bytes, and not memory, because the memory of a scan depends on the replica's parts.
A request that exhausts its memory first also samples, so with a very small `--query-memory` the patterns, though never their exactness, can depend on the replica.

## Finding changes

An independent tester (a model) planted ten kinds of incident that the author had not seen. **In that blind run the cause was in the top three in 23 of 30 runs.** After the changes
below it was in 50 of 50, and first in 47, but those runs were no longer blind. See [fourth-independent-check.md](fourth-independent-check.md).

| Miss or noise | Cause | Change |
|---|---|---|
| A rare new error ranked below three frequent symptoms | The score was the logarithm of the evidence, which grows with the traffic. | Kind and level decide, and evidence adds at most 5 points. |
| Five lines of a new error were not listed | A Bonferroni bound over all series | Only series that are about as rare can seem new by chance, so only those count. |
| Then steady traffic of 3,000 services had a new error in 4 of 11 comparisons | The bound of 0.15 was mostly spent on the series itself. | 0.03 for the other series, and at least three lines: none in 30 |
| A background error of two lines ranked first | The baseline lacked it by chance. | One more count over eight earlier periods, and weak evidence scales the score. |
| A uniform rise that began inside the range listed every pattern | The trend was that of the whole range. | The trend of the change's own steps, and one change for all lines |
| A value that changed late was diluted | Fields were compared over the whole range. | Each suffix of 15 steps |
| Restarted pods were listed | Their names are new values. | Values that replace as many others are left out. |
| An incident that continued was shown as ended | With a small baseline, the evidence is greatest around the peak. | The steps are widened afterwards. |

### A second blind run

Another model wrote 30 incidents in a ride service's logs, and a rule for each cause, before it read the ranking, its documentation or the first set. The incidents and their labels are model-made. It ran
`tests/cluster/measure_fleet_incidents.py 1` once on `082a2076`, and the ranking was not changed afterwards.

**The cause was in the top three in 26 of 30 incidents, and first in 19.** Six runs of steady traffic listed no change. The incidents differ from the first set, and most have under six entries, so this is no measure of a gain over 23 of 30.

| Miss | What the command printed |
|---|---|
| A few `Out of memory` errors of one service caused hundreds of refused connections. | Four symptoms, and not the cause, whose expected count was about three lines. |
| A job that logs once a minute stopped. | Nothing about it, and one burst of an unrelated warning. |
| A certificate expired. | The cause was first, but `x509`, for which the rule looked, had become `<_>`. |
| One host went silent. | The host, under the field values. The rule looked only at numbered entries. |

A user would have found the last two, but they count as misses. In five incidents the cause was third. When all traffic rose 2.5 times, the command listed 14 changes, with the cause second.

## Speed

The targets were 15 ns a line for one service and 30 for all. **The first is about met on a small shard, and the second is missed.** The current figures are in docs/patterns.md.

| Change | Gain by itself, CPU ns a line |
|---|---|
| First version, 24M lines in one part, single runs at a load of 110 | 17 for one service; 102 for all in 60 steps, and 58 in one |
| Templates hashed in batches, runs of plain words skipped by one vector test, no call for each row | All services: 93, and 37 in one step. Single runs, at half the load. |
| A padded buffer instead of `std::string` | Not measured by itself |
| Absolute paths removed before the template cache; alternating, three runs each | nginx 780 to 890 became 127 to 194, etcd 450 to 495 became 93 to 121, strace 97 to 147 became 74 to 95. All `incident` services: 52 to 61 became 39 to 56. |

Before the last change, a quiet 32-core VM measured a larger shard: 106M lines, whose load was stopped before its merges had ended. One service took 20 to 32 ns a line, and all took 53 to 66, or 42 to 48 in one step.
There the counts of all services exceeded the cache, so a repetition cost as much. That run was not repeated.

The profile of all services is flat. Scanning new templates is 20%, and the series table with its first-touch page faults, encoding and merging about 45%: rare signatures
give nearly one count for each line and step. Decoding templates, levels and timestamps, which any design needs, is about 15%. A comparison of all services also counts by service, and
scans once for each field and period, where it decodes the timestamps of every small service's granule again.

## Wrong guesses

- The template cache was expected to make real logs cheap. Access logs have a template for each path, so it never hit, and the scan of 130 bytes cost 700 ns.
- A replica's refusal was expected to be clear enough during an upgrade. A replica of 0.3.0 reported a parse error, so the gateway now refuses first.

## What remains

- **Fold on shards.** Learn the families with `<*>` from a small sample, and have shards count those by pattern and all other lines by signature. That removes most series, makes the result
  cacheable, and keeps rare patterns. Filters would then need exclusions where the two sets overlap. Signature counts in rollups would remove the scan too, but fix the rules in the format.
- One scan for all fields of a comparison.
- Lines without a message take the path for single lines.
- Variables of several words, such as a search text, give a pattern for each length.
- Grafana itself was not run; the tests send the requests of Logs Drilldown's source.
