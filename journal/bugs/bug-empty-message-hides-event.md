# An event with an empty message was blank

**Found by** an independent tester (a model), with Traefik's access log, whose lines all have `"msg":""`.

**How it showed.** `--output raw` printed the fields, but no line filter found them. The Loki API returned empty lines with a volume of 0 bytes. An export that was
inserted again had the same fault, because it writes `"message":""`.

**Cause.** Only an event without a message key had its fields as its line.

**Fix.** An empty message counts as none, except in a [collected line](bug-blank-line-shows-metadata.md). The rule is applied when reading, so it also repairs stored lines; their keys were in the id index already. Changing
ingest instead would have left those lines blank.

**Cost.** Line filters and byte counts read such events row by row, like other events without a message.

**Test.** `EventLabelsTest.EventWithAnEmptyMessageHasItsFieldsAsItsLine`.
