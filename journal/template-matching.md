# Stages and regular expressions on templates

## Problem

`pattern`, `regexp`, `line_format` and every regular expression that is not plain text ran on single lines, after loading all
of their fields. They took 400 to 2,200 ns a line, and were the slowest ad-hoc queries.

## What each change gained

`tools/compare/measure_adhoc.py`, CPU ns a line, on 40M `incident` lines and on 7.2M real ones, which have nearly a template a
line. Single runs on a host at a load of 70 to 100, where repetitions differ by up to 1.5 times. Every answer equalled a plain scan's.

| Change | Query | `incident` | Real logs |
|---|---|---|---|
| `(?i)` literals keep `k` and `s` | Three words | 263 to 21 | 513 to 156 |
| `ip()` searches for its common octets | A /24 range | 766 to 121 | 449 to 468 |
| Captures as columns | `pattern` by status | 399 to 68 | 560 to 303 |
| | `regexp`, top values | 2,213 to 91 | 923 to 114 |
| | `regexp`, percentile | 790 to 124 | 681 to 174 |
| Formats as columns | `line_format` and a filter | 2,166 to 9.4 | 748 to 328, with captures |
| Filters on templates, then on whole messages | `" 4\d\d ` | 116 to 104 | 418 to 403 |
| | `\d{4}\.\d+` | 368 to 243 | 485 to 401 |
| Rendering only the deciding bytes | `" 4\d\d ` | 104 to 33 | 403 to 216 |
| | `\d{4}\.\d+` | 243 to 143 | 401 to 384 |
| | `pattern` by status | 68 to 46 | 303 to 312 |
| | `regexp`, top values | 91 to 62 | Not measured |
| | An IP address as a substring | 51 to 30 | 200 to 206 |
| | A /24 range | 122 to 87 | 468 to 624 |
| `ip()` on the address runs of templates, without the search | A /24 range | 74 to 54 | 624 to 305 |
| Label names are derived once for a scan | `pattern` on single lines, medians of three | 2,037 to 1,137 | They have no fields |
| | `json` and `line_format` on single lines | 2,823 to 1,956 | |

With the id bounds, the number directories and the rollups, the geometric mean of the 31 `incident` queries fell from 35 to 4.2,
and that of the 15 on real logs from 295 to 60.

## Options

| Option | Result |
|---|---|
| Run RE2 on a template with one digit for each number | Exact only if no two adjacent parts of the expression can match digits, and if no literal can overlap a hex value. That needs a parser too, and gives nothing for `\d{3}`. Not built. |
| Cache RE2's groups by template and digit counts | `CaptureMatcher` does that for single lines. An access log has hundreds of combinations for each template, and real logs never repeat. |
| Run the stages on one row of each group of equal inputs | Reading one row decodes all columns of a message table. Formats are expanded from the columns instead. Not built. |
| **An automaton with symbols for the variables** | Chosen. RE2's program is not public, so `regex_program.cpp` parses the structure, and asks RE2 for the bytes of each class. |

The automaton reads backwards, so its states say which positions lead to a match. Following the preferred edge at each byte
then gives RE2's groups in one forward pass. With two sets, for some and for all values of the variables, the same pass proves
that the groups are the same bytes of the template in every row. RE2 remains the definition: the stages use only RE2, and
tests and a fuzz target compare the two.

## Bounds

- Text that is not ASCII, `(?m)`, a loop over what may be empty, over 256 positions, 1,024 states or 60,000 steps of building
  them leave the row to RE2. So does a query with more than 8 expressions.
- Columns of captures and formats are computed only for the rows that all other filters leave. Work on single rows or tuples
  ends after 10 ms a column, and the remaining rows go through the stages in steps that can yield.
- A tail that keeps oversized lines does not use these columns, because a skipped stage changes the filters after it.

## Failures

- Ruling out a template by following a substring past its variables lost lines in the property test. The same function searches
  fragments, which end at a variable. It now assumes that a text continues after a final placeholder.
- Searching for an `ip()` range's octets before its address runs cost as much as it saved: 657 against 624 on real logs.
- A vector search for a pattern's literals, and for the literal of a substring within a template, gained nothing measurable.

## What is left

- **Real logs** stay at 200 to 350 ns a line, a quarter to a third of it in deriving each number's column from its context and in
  selecting the columns. A query for nginx's status takes 1.25 times ClickHouse's CPU, and took 3. Storing each template's
  columns would remove the first. Templates whose words are variables too would remove most of both.
- **`\d{4}\.\d+`** is 14 times its roofline of 10. Its window is the whole access line: 38% is the automaton, and 24% rendering.
  Several windows for each template, or placeholders that know their column's greatest number, would avoid that.
- **Single lines** remain for a series of all labels, `logfmt` with options, a parser after `line_format`, `label_format` with
  a rename, and templates that read `__line__`. About 40% of their time still loads fields that no stage reads.
- A grouping by a JSON key renders the key for all rows of a granule, even if a filter leaves few: 32 against a roofline of 3.
