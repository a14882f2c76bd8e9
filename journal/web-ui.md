# The web UI

## Problem

The pages must be inside the binary, build without npm, keep hostile log text as text, and keep 64-bit integers exact.

## No framework

A bundler would put npm into `make build`, and a committed bundle would be generated code that nobody reviews. The pages
are plain ES modules (2,900 lines, 125 kB), which CMake turns into string literals; `tsc --strict` checks their JSDoc
types. Each view is rebuilt from its data, and the search from its URL, so history and links need no code of their own.
Rebuilding has three costs on the cluster page, each handled: the focus is restored by id, and a refresh waits while a
button is pressed or text is selected.

One function creates elements, and it only makes text nodes. `trusted-types 'none'` makes the browser enforce that: an
assignment to `innerHTML` throws. A test checks it.

Line filters are highlighted only if they are literal. RE2 runs in linear time, but the browser's engine backtracks, so a
shared link could otherwise block the page.

## Exact numbers

| Option | Verdict |
|---|---|
| `JSON.parse` | Rounds above 2^53, so a filter on an id would select a neighbour. |
| Quote long numbers with a regular expression first | Copied JSON would change their type. |
| A JSON parser of our own | One more parser to fuzz. |
| A reviver that wraps each number's source in `JSON.rawJSON` | **Chosen.** Two lines, and `JSON.stringify` restores the digits. An older browser gets an error, never a rounded number. |

## Histogram buckets

A LogQL window is `(t - range, t]`, and a log query is `[start, end)`. With the obvious query, a line whose timestamp is a
whole second is counted one bar too early, and a click on that bar does not list it; for a logger with one-second
timestamps and one-second bars, that is every line. Each window is therefore evaluated one nanosecond before its bar's end.

Bars are aligned to their length, so that they stay put and hit the count cache. The first and last are then cut off by
the range. Counting them whole would make the total disagree with the list, so each gets its own query. On 30 million
lines in a three-node local cluster, the three queries took 6 to 39 ms each.

## Surrounding lines

The API has no line id, so the page finds the selected line among those with its timestamp. The wrong guess was that
there are few: every line of a plain text batch has the same arrival time. With about 930,000 lines on one timestamp
(`seq 30000000 | wintrail insert`), one run each:

| Scan | Time |
|---|---|
| Pages of 500, comparing all fields | 78.7 s |
| Pages that grow fourfold up to 50,000, comparing the message first | 3.3 s |

The two changes were not measured separately. A cursor for each line would avoid the scan, at the cost of a larger API.

Such batches also repeat lines exactly, and the first version showed the surroundings of the newest copy whichever was
selected. The scan now has the direction of the search, and skips as many copies as there are above the selected row.

## 600 shards

A matrix of shards by nodes is almost empty at that size, and 600 table rows hide the few that matter. The page has one
tile for each shard, with a stripe for each replica (12 rows at 1,440 pixels), and a table sorted by urgency that starts
with 16 rows. Healthy stripes are dim, so failures differ in brightness and not only in hue.

## Tokens

A 401 offers basic authentication, for which a browser opens its own prompt and caches the password with no way to sign
out. Requests therefore omit credentials and send a bearer token from session storage. The cost is that a proxy that
authenticates by cookie does not work.
