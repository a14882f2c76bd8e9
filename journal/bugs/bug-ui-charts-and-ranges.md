# The web UI's charts and time ranges were inexact

Found by an independent tester (a model) of the web UI in Chromium, partly by reading the code. The last two were found while fixing the others.

## Cause

| Symptom | Cause |
|---|---|
| A ratio of 1 in 30,000 was 0 | Values had four decimals |
| A step of 90 s was "1m" | It was rounded down to one unit |
| The first sample counted lines from before the range, and the last those at its end | Samples lay on both bounds, and a window is (t - length, t] |
| A link that was copied in Live had a relative range | Live was exempt |
| Resubmitting in the repeated hour of daylight saving time moved a bound by an hour | The form's text had no offset |
| NaN and infinite samples vanished | They are null in JSON |
| Live with a fixed range showed lines that it did not count | Only the lines ignored the end |

## Fix

Values keep at least three significant digits, and steps all their units. Samples lie a nanosecond before the end of each step, and
a shorter first step gets a shorter window. A window that is longer than the step reaches back by definition, so the page names the time.
The link has the current times. An ambiguous local time is shown with its offset. Omitted samples are counted, and Live counts up to now.

## Cost

A chart whose range is no multiple of its step may take a second request.

## Test

`tests/ui/test_charts.py`.
