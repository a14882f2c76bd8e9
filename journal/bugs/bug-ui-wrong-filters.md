# The web UI's filters and hints selected other lines than it showed

Found by an independent tester (a model) of the web UI in Chromium, except the surrounding lines, which were found while fixing the others.

## Cause

| Symptom | Cause |
|---|---|
| A parsed service or level in the field panel gave another count, often 0 | The filter went into the selector, before the parser |
| Filtering by `a.b` on a line that also has `a_b` gave 0 lines | Both have one label, which means the last |
| A repeated key showed and copied only its last value | `JSON.parse` |
| The hint for `level=FATAL` found nothing | Stored levels are normalised |
| Malformed LogQL gave "No line has this text" | Only a well-formed range aggregation was taken for LogQL |
| The surrounding lines of a line with a parsed service were empty, without a notice | No stored line has that service |

## Fix

After a stage that changes labels, a filter goes last and replaces nothing before that stage. A field that a later one shadows is
filtered by its path, with `any_field("^value$", "a.b")`. Lines keep their JSON text, and fields are split from it. The hint normalises the level.
A known function with a selector, a range or a grouping is LogQL, and so are matchers before a lone `}`. The dialog looks up the
stored line first, and says when it cannot locate it.

## Cost

`any_field` has one more form, which a replica of `1eb9553` refuses. The first fix lacked it, and matched the value in any field.

## Test

`tests/ui/test_filters.py`.

## Names of built-in labels

A later tester (a model) found that 15 of 2,394 `=` filters excluded their own line: those of an empty `service_name` or `detected_level`, a parsed `service_raw`, and
the service beside OTLP attributes with its names. A line shows a displaced field with a suffix, which a stored or parsed name can have too. The page asked the node
only about stored `_raw` fields, and without the search's parser. It now tries each label or path that such a field may have, with the search's query, until one returns
the line. A click on such a field takes a few more queries of one timestamp. `test_the_filter_of_a_field_named_like_a_built_in_label_selects_its_line` shows it.
