# Ids that are typed as plain substrings

## Problem

`{} |= "9e164277981d6f53"` scanned every template, at 16 to 18 ns a line, while the same id between `\b` anchors took a few
milliseconds. The index has whole words, and a substring may be part of a longer one.

## Choice

Each granule stores bounds (`part/id_substring.h`): the sizes of its longest hex run, its longest id of only digits and its
longest other id, and whether every text that is shaped like a UUID has its last group in the index. A substring that is as long
as the bound can only be a whole id. A granule that the bounds do not decide is scanned. The footer has the union, so a part that
they decide loads no index page. The bounds take three bytes a granule, in bits of the traits that 0.3.0 ignores and clears.
Hex runs after the head of a template and in the lines of long messages are now indexed by themselves.

`tools/compare/measure_adhoc.py`, 40M `incident` lines and 7.2M real ones, CPU ns a line. Single runs on a host at a load of 70 to
100, where repetitions differ by up to 1.5 times.

| Query | Before | With the bounds |
|---|--:|--:|
| Hex id | 17.8 | 0.07 to 0.24 |
| UUID | 18.4 | 0.05 to 0.07 |
| `cus_103497` in one service | 33.8 | 36, and then 8.6 with the fix below and the number directories |
| Hex id, real logs | 51 | 32, and 1.3 with the search of [digit-search.md](digit-search.md) |
| UUID, real logs | 78 | 0.12 |

The scan of the templates for hex runs is 0.8% of `part_benchmark`'s CPU time.

## Wrong guesses

- The first version had one bound for all ids that are not hex runs with a letter. It decided no search for a customer: one
  random 16-digit hex id in 2,000 has only digits, so nearly every granule had a "word" of 16 bytes. Those now have their own bound.
- Marker entries in the id index would need no stored bits. But a hash collision could make an old granule look measured, which
  would lose a line. Not built.

## What is left

- A granule with a longer id of the same kind is scanned, such as one with 32-digit trace ids in its messages for a 16-digit id.
  A prefix of an id is never decided. Both then search only the hex values, unless a long message has a hex run after its head.
- `any_field` substrings, `(?i)` ids, and granules with an empty message do not use the bounds.
- A merge now gives other bytes than 0.3.0's, also in format version 2. So during a rolling upgrade a replica cannot reproduce
  a merge of the other release, and must fetch it. If every copy of the result is lost then, it keeps the sources. No test covers that case.
