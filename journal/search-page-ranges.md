# Which lines the search page shows

## Problem
A session in a real browser showed seven wrong answers. Four had one cause: the page turned "the last 15 minutes" into two
times by the browser's clock, with an end up to a second in the future. So a slow clock hid new lines, lines dated ahead were
missing although the command line had them, and a copied link gained lines.

## The clock
| Option | Result |
|---|---|
| Send `since`, and let the node resolve it | Each of the page's requests would get another range, and the histogram needs absolute bounds. |
| Ask for the time before the first search | Delays every page by a round trip. |
| Take the `Date` header of every response (chosen) | No request and no server change. The header has whole seconds, so the offset moves only as far as needed, and stays 0 for a correct clock. |

Only the first response may repeat the search. Repeating it on every correction would loop behind a load balancer whose nodes disagree.

## The end of a relative range
An end of now plus 5 s finds the lines that are dated ahead, but makes links and later pages gain lines. Ending a link at the newest shown
line fails for oldest-first lists, and leaves the total and the list free to differ. So the page first asks for the newest line of the last 10 s,
and fixes the range there for every later request. That costs one query with `limit=1`. Lines that arrive late with older
timestamps still appear in a link; only an upper bound on blocks could exclude them, and the API has none.

## Live
The list holds 1,000 lines, so a larger backlog would only pass through it. The tail now reports `has_more`, and the page reads the newest
lines afresh after a full answer. It does not jump after a short one, because that backlog is of huge lines or slow scans, on which a history would fail too.
In one run at 5,000 lines a second, on four shared cores, the top line was 0.3 to 0.7 s old in six samples.
Until the list is full the totals count it, since the node's count is up to 5 s old and omits lines outside the range.

## Surrounding lines
The target was matched by shared fields, so a line without a trace id matched its twin with one. Without stages it is now matched by its whole JSON. After stages, stored candidates
and identical results correspond by index if there are equally many, and otherwise the dialog says that it cannot tell.
The first test of this passed for the wrong reason: undated lines get distinct nanoseconds, so its twins were not tied.

## Quoted text
Quotes around text are no longer searched. The same form, followed by a log query, keeps the input short after a click on a filter. The alternative,
a function for ids in LogQL, would not have worked beside replicas of the previous release.
