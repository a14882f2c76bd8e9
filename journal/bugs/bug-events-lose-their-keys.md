# After `json`, an event had other labels than its text

**Found by** independent testers (models) who replayed the logs of pino, structlog, Traefik and Fluent Bit.

**How it showed.** `| json | error != ""` counted 100 errors where there were 3, because `null` was text. `event="user_login"`, `ServiceName` and `time` matched
nothing. After `| json | logfmt`, `msg` was the whole line. In the native API every event with a message got `JSONParserErr`. A `json` expression found nothing
behind the space that rsyslog keeps before a message.

**Cause.** Ingest removed the members that it took for the timestamp, service, level and message, and recorded neither their keys nor the timestamp's text. The
stage left the fields as they were, guessed three names for the message, and did so only in the Loki API.

**Fix.** From format version 5 on, an event ends with a marker (`part/event_marker.h`). `EventMembers` restores the members from it in both APIs, and applies the
rules of the text parser: no label for a null or an array, and the first of two names counts. The three documented names of the message remain, but yield to
whatever a parser finds in the message. Columns and rollups still decide ordinary fields, and read only the markers' paths to learn that a name is not one.

**Options.**

- More names in the list. It cannot restore a timestamp, and each name is wrong for the events that lack it.
- Keeping the consumed members as fields. A timestamp would make every record unique, and the message would be stored twice.
- One marker for each member, so that a name finds it. Keys named `level` or `service` would switch off the shortcuts of the index, and each costs time.
- Rebuilding the text and parsing it. It is right by construction, but a native line would lose its nesting and types. Only expressions do that.

The number of fractional digits is the marker's value and not part of its path, because Go and zap trim zeros, and a key for each count would multiply the shapes.

**Wrong guess.** A constant two bytes in each record seemed free. They lowered the mean size of a value, which selects the codec of an inserted part's records, and
those parts grew by 11 to 20%. That choice now ignores markers.

**Left as it is.** Every member tells series apart, as in Loki, and that includes a shipper's `log_offset` beside a line that is not JSON. Of two equal keys,
logcli 3.5.8 takes the last and Wintrail the first, however the event was sent.

**Cost.** 480,000 generated lines of 300 services were decoded, built into parts of 10,000 lines and merged, in one thread, with and without markers. The shapes of
pino, zap and slog are the `standard` lines under those loggers' keys and time formats. Bytes are exact. Decoding is the best of 36 runs, against the decoder of 0.4.0.

| Shape | Merged, B a line | Inserted, B a line | Decoding, ns a line |
|---|---|---|---|
| `standard` | 20.85 to 20.86 (+0.1%) | 37.76 to 37.93 (+0.5%) | 126 to 146 |
| `incident` | 33.36 to 33.41 (+0.1%) | 75.74 to 76.17 (+0.6%) | |
| pino | 20.00 to 20.01 (+0.1%) | 37.76 to 38.09 (+0.9%) | 197 to 224 |
| zap, whose fractions vary in length | 22.09 to 22.33 (+1.1%) | 39.20 to 40.48 (+3.2%) | |
| slog, likewise | 22.45 to 22.61 (+0.7%) | 40.88 to 41.58 (+1.7%) | 188 to 209 |

A cluster of three nodes spends about 1,400 ns on a `standard` line, so decoding adds 1.4 to 1.9%. About 8 ns of `standard` remain without markers, probably because
the compiler's profile no longer covers the changed functions. Building a part took up to 20 ns more, and the time of a merge varied more than that between equal
runs, so the whole cost may be 2 to 4% for lines with aliases. The machine was busy: three alternating runs of whole clusters gave 712, 738 and 695 thousand lines per
CPU-second for 0.4.0, and 672, 766 and 659 for this change, which does not resolve 2%.

Queries read row by row after `json` when they name a restored member, such as `event` or `time`. In the native API that now also holds for `level`, if a granule has
a level that ingest has normalised, and for an expression that the message does not answer.

**Tests.** `EventLabelsTest.EventHasTheLabelsOfItsPushedText` compares NDJSON, `_bulk` and a push on 100,000 generated events in both dialects. The other tests of
that file cover expressions, rows of earlier formats, and the agreement of columns and rollups with the stages.
`test_json_stage_gives_an_event_the_labels_that_logcli_gives_its_text` compares a cluster with `logcli --stdin`.
