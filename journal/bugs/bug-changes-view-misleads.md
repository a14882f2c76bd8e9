# The Changes view compared and opened other lines than it said

Found by an independent tester (a model) in Chromium.

| Symptom | Cause | Fix |
|---|---|---|
| A link to the last hour was compared with 6h earlier. | A fixed range ends with its newest line, so it exceeded 1h. | Up to 10 s are trimmed, which also repairs existing links. Any other change of the offset is stated. |
| A row of 126 lines opened 156. | The range was not fixed, and the click ignored the row's period. | The range is fixed as in the other views, and a row opens its period. |
| A search for only the errors had no field values. | It has no other lines to compare with. | A hint opens the service's lines. Dropping filters by itself would count lines that the user has excluded. |
| 996 of 1,000 lines were "100%". | Rounding | ">99%", also in the command |
| A control erased a typed query, and Back lost the scroll position. | The state came only from the URL. | Navigation reads the input, and stores the position in the history. |

**Test.** `tests/ui/test_pattern_views.py` has one for each row. None of them has traffic during the click.
