# The web UI

## Problem

The pages must be inside the binary, build without npm, keep hostile log text as text, and keep 64-bit integers exact.

## No framework

A bundler would put npm into `make build`, and a committed bundle would be generated code that nobody reviews. The pages
are plain ES modules (3,300 lines, 140 kB), which CMake turns into string literals; `tsc --strict` checks their JSDoc
types. Each view is rebuilt from its data, and the search from its URL, so history and links need no code of their own.

The cluster page refreshes every 2 seconds, and replacing its elements loses the user's state:

| Option | Verdict |
|---|---|
| Restore the focus by id, and postpone a refresh while a button is pressed or text is selected | The first design, and wrong: a forgotten selection kept the page "Healthy" with two nodes dead. It also missed the scroll position and links without an id. |
| A virtual DOM library | Needs a bundler or a vendored copy. |
| Build the new elements as before, and copy their differences into the old ones (`updateChildren`) | **Chosen.** About 40 lines. Nothing postpones a refresh, and the browser keeps the focus, selection and scroll position itself. |

One function creates elements, and it only makes text nodes. `trusted-types 'none'` makes the browser enforce that: an
assignment to `innerHTML` throws. A test checks it.

Line filters are highlighted only if they are literal. RE2 runs in linear time, but the browser's engine backtracks, so a
shared link could otherwise block the page.

## Text in any field

The first version searched messages, and offered a second query with one `or` term for each known field name. It had two
faults: an id that was in both messages and fields silently gave only half of its lines, and with 3,800 field names the
URL had 269,000 characters and the request got a 413. The page and `--word` now send `any_field()`, whose size does not
depend on the data.

| Input | Query | Why |
|---|---|---|
| Text | `(?i)text` | What a user expects of a search box. It scans. |
| One id | `\bid\b`, as typed, in lower case and in upper case | The id index holds case-sensitive whole words, so `(?i)` or a substring would scan. A hint says so and offers the scan. |

A replica of 0.1.0 parses the query text itself, and refuses `any_field`. Failing would break `--word` for the length of
a rolling upgrade, and asking for the format version first needs the status, which a token that is bound to tenants
cannot read. Both clients therefore repeat a refused search on messages only, and warn.

A `{` used to mean LogQL, which made `/users/{id}` and pasted JSON errors. Input is now LogQL only if what precedes the
brace can begin a query. A wrong guess in either direction shows a button for the other reading.

## Steps and windows

With 240 steps, 24 hours have a step of 10 minutes, so `rate(...[1m])` read one minute in ten and missed a burst of 40
seconds. Always widening the window to the step changes the values: it flattens a peak and scales `count_over_time`. The
step therefore shrinks to the shortest window, up to 3,000 steps. Only beyond that are windows widened, under a note.

## A frozen node

A poll's timeout of 10 seconds left the page green for 12. A shorter timeout would never show the status of a slow node,
so the page turns grey after 3 seconds and keeps waiting for the same answer.

## Rebuild progress

Progress counted whole parts, so a replica with one large part stayed at 0%. The fetcher now reports the bytes that it
has written. It keeps its own copy of that count, because a worker thread changes the writer's during a write.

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

After a sign-out on one page, the Back button restored the other from the back-forward cache, with its lines. Some test
drivers turn that cache off, so the test asserts that the page entered it. A page with a token now hides itself when it
is left, and reloads when it is restored. Hiding it resized the chart to a negative height, which only the check for
console errors after every test noticed.

Only a 401, or a 403 for the missing query right, opens the token dialog. A token that is bound to tenants gets a 403 from
the status, so treating every 403 alike would ask for another token on each poll of the health badge.
