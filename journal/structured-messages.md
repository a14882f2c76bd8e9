# JSON and logfmt messages

## Problem

Loki's shippers push the application's JSON or logfmt line as the message. `| json` rendered and parsed every line, at about
2,500 ns, which was 55 to 390 times ClickHouse's CPU. The text must still come back byte for byte, and ingest may cost at most
10% more.

## Options

Both parse a *template*, never a line, because rows that differ only in numbers and ids share one.

- **Parse in queries** (1224671). The format is unchanged. A query parses each granule's templates, decodes all variables,
  and picks those of its key.
- **Shred in merges** (ed5f001). The merge parses the templates, and stores each key's patterns and variables in a page of
  their own.

Parsing at ingest was ruled out by calculation: it costs every line what the merge pays for each template, and the text's
spacing and escapes would have to be stored besides.

The method is that of [column-tables.md](column-tables.md): three runs of both builds on one processor, in nanoseconds a line.
`access` is the JSON access log of `tools/compare/field_inputs.py`, and *wide* has a whole `nested` event as each message.

| Input | Design | Merged B | Merge | Match `status` | Group by `status` | Render every message |
|---|---|---|---|---|---|---|
| `json` | Queries | 31.24 | 670, 828, 847 | 40, 41, 48 | 36, 45, 52 | 99, 99, 118 |
| | Merges | 31.60 | 745, 891, 907 | 1.4, 2.1, 2.3 | 4.9, 5.8, 6.8 | 109, 123, 146 |
| `logfmt` | Queries | 28.71 | 560, 577, 614 | 34, 37, 40 | 38, 47, 49 | 94, 116, 116 |
| | Merges | 28.96 | 598, 633, 651 | 2.1, 2.2, 2.4 | 5.8, 6.2, 6.4 | 115, 139, 143 |
| `access` | Queries | 22.54 | 364, 399, 531 | 49, 53, 56 | 53, 60, 63 | 141, 209, 223 |
| | Merges | 22.76 | 415, 422, 567 | 2.3, 2.6, 2.6 | 5.8, 6.4, 7.0 | 194, 265, 281 |
| `incident` | Queries | 38.38 | 919, 1,013, 1,053 | 38, 43, 43 | 39, 44, 45 | 145, 154, 171 |
| | Merges | 38.58 | 966, 1,070, 1,109 | 5.9, 6.6, 6.8 | 6.3, 7.1, 7.3 | 169, 177, 198 |
| Wide, a rare key | Queries | 378.8 | 8,892, 12,062, 15,176 | 3,574, 3,825, 4,715 | 4,476, 4,548, 4,957 | 1,646, 2,148, 2,313 |
| | Merges | 284.8 | 10,501, 14,636, 18,485 | 9, 13, 17 | 8, 11, 13 | 2,468, 2,951, 3,896 |

## Choice

Shredding. It makes a filter 6 to 30 times cheaper on narrow messages and hundreds of times on wide ones. It costs 5 to 22% of
the first merge, 1% of the space of narrow messages, and 10 to 70% when every message is rendered. Wide messages shrink by a
quarter, because like values become neighbours.

The other design stays too, for inserted parts, version 1 parts, and granules with few structured rows. Both give the same
columns, and a property test compares them with a separate parser.

## Lessons

- The first table made ingest of wide messages a fifth dearer than version 1. Only keys with variables now enter the variable
  layout, and constant or very long columns are not hashed (e87b87b). Copying equal members from the previous template gained
  too little to keep.
- Restoring every template made searches and reads of a few rows slower than in version 1. A search now looks at each key's
  patterns (4bd3041), and [reading-rows.md](reading-rows.md) describes the rest.
- One stack trace among a service's logfmt lines made every `| logfmt` label search the granule's text for its name. A
  template now records that its messages have no `=`.
