# LogQL: labels and two dialects

## Problem

Version 0.1.0 accepted 61% of the 1,836 queries in Loki's own test scripts, and gave other values for 167 of those. The cause of most
silent differences was the label model: `service`, `level`, `message` and `timestamp` always meant our built-in columns, so they hid
pushed and parsed labels, and all pods of a service were one series. But the native API had documented exactly that behaviour.

## Choices

The alternatives were weighed on paper.

| Option | Why not |
|---|---|
| Loki's meaning everywhere | `{level="error"}` would miss lines pushed as `ERROR`, and one malformed line would fail the web UI's histogram. |
| The native meaning everywhere, with the differences documented | An alert that silently never fires is a wrong answer. |
| The meaning follows how each line was ingested | It is used for which labels a line has, but errors and templates belong to a query. |
| **A dialect for each API** | Chosen. It is one field of a scan, which the stages read; there is one parser and one pipeline. |

- **A name has one order of sources**: stream label, field, parsed label, built-in label. Built-in names come last, so they hide nothing.
- **The stages define the answer, row by row.** Columns decide ordinary rows and leave all others to the stages, so Loki's lenient
  parsers exist once. One random test compares columns with stages, and another compares the gateway with an independent model.
- **A selector may name a field.** Loki would find nothing for `{trace_id="..."}`. It is the one addition that changes the answer of a valid
  query, and it stays because 0.1.0 documents it and the id index serves it.

## A wrong guess about `__error__`

A grouped query that names `__error__` counts lines with errors, and at first that held for every kind of error. So
`avg_over_time({...} | json | __error__="" | unwrap upstream_time [1m]) by ()`, which is how Loki's own manual writes such queries, took nginx's `-` as a
sample of 0 and halved the average. The model had the same rule, so the random test agreed. A list of about 70 queries in the styles of real dashboards,
with answers worked out from Loki's source, found it as its only wrong answer.

Loki 3 exempts only the errors of parsers, while its development branch appears to exempt all. We follow the release, because a 400 is better
than a distorted number, and exempt the others only where the query groups by `__error__`.

That change shifted the draws of the columns' random test, which then found two faults that its fixed seeds had missed: `bytes_over_time`
put all the services of a granule into one step, and counts from the index skipped parser errors. Run its soak after any change to either side.

## Against logcli

48 log queries over eight lines, some of them malformed, returned the same lines from `logcli --stdin` 3.5.8 and from the Loki API at `40f86d2`. They
covered line filters, every parser, typed label filters, `label_format`, `drop`, `keep` and 20 templates. Labels were compared only through `line_format`,
and no metric query was included. The script is not part of the repository.
