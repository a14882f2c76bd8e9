# Loki's answers for ranges, labels and events

The expected answers come from reading the source of Loki, its Grafana data source and Logs Drilldown. No Loki server was run for this change.

## Steps
Grafana's log volume showed 5 of 45 lines, because the last point was the last whole step. Loki's default configuration rounds `start` down and `end` up to multiples of the step.
Extending only `end`, to `start + k * step`, would also count every line and would keep the points of existing callers. We align both, because the points then equal Loki's, stay still
between refreshes, and fall on the count cache's buckets. Five tests had assumed points at an unaligned `start`. The native API still evaluates there.
Alignment can add a step, so the limit applies to the requested range.

## Labels
"Show context" asks for the labels with one millisecond as both bounds, and filters on each that the line has. An empty list selected every stream, and a list of all fields selected one line.
The names could have come from the series, at the gateway, but that reads every granule of the range, whereas the shards' listing stops after 2,000. So the shards leave out fields.
Values of fields are still served, because dashboard variables over NDJSON need them. A line without stream labels keeps `level` among its labels, since its stream shows it.

## Detected fields
The sample still runs `| json | logfmt`. Two samples, one for each parser, cannot attribute the labels of the caller's own parsers, which Drilldown sends. So the gateway looks each
parsed label up in its line, which also gives `jsonPath`. Pairs that logfmt finds inside a JSON string are left out.

## `json` on events
NDJSON is stored as a message and fields, so `| json` failed on the message.

| Option | Result |
|---|---|
| Document only the shippers' Loki outputs | Leaves stored events unusable for dashboards. |
| Make the whole event the line under `/loki` | Line filters lose the message indexes, and existing answers change. |
| Record at ingest that a row was JSON, and its message's key | Exact, but changes the rows of a body across an upgrade, and does nothing for stored rows. |
| Let `json` read a row with a field or a level, and no stream labels, as an event (chosen) | Works on stored rows. An event with neither looks like the text that 0.1.0 stored. The first version required a field, and so failed on the plainest event. |

The first version made every field tell series apart. The documented shippers wrap the raw line with a unique `line_id`, which would have given one series for each line,
so fields beside a JSON message do not count. That form also showed that a parsed `level` must keep its name on an event, or `| json | level="ERROR"` finds nothing.
The column scan still decides `| json | status >= 500`. It leaves to the stages only expressions, the message's names, and `level` in granules with `level_raw`.

## Tails
A detector guessed whether `logcli` was reconnecting, from interrupted connections and the digits of `start`, to spare it one repeated line. A wrong guess omitted a line, so it is gone.
