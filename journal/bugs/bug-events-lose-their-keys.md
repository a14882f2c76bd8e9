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

**Cost.** See below.

**Tests.** `EventLabelsTest.EventHasTheLabelsOfItsPushedText` compares NDJSON, `_bulk` and a push on 100,000 generated events in both dialects. The other tests of
that file cover expressions, rows of earlier formats, and the agreement of columns and rollups with the stages.
`test_json_stage_gives_an_event_the_labels_that_logcli_gives_its_text` compares a cluster with `logcli --stdin`.
