# Four stages differed from the manual or from Loki

Seen by an independent tester (a model) of the queries.

| How it showed | Cause | Fix |
|---|---|---|
| A bare `json` added no label to an event without a message | It skipped such a line, whose members are fields already | It parses every line, and such a field then tells series apart |
| `unwrap` of a JSON `null` was a 400, and under `/loki` so was a numeric filter | The field's text was converted | Both take the field as absent |
| Under `/loki`, `.` in a label filter matched a line feed | The selector's option applied to all matchers | It follows `logcli --stdin` 3.5.8, except that an expression stays anchored |
| Under `/loki`, `json` kept U+FFFD | Loki replaces it with a space | So do `json`, `logfmt` and `unpack` |

The first attempt added each field again as `NAME_extracted`. Another tester (a model) showed that this copy outlived `unwrap`,
`without` and `drop`, which gave one series for each value. A third showed that the search for each member's field was quadratic, and
that the growth limit ignored the fields, so one large event failed the query. A wide line now gets an index of its labels, and the limit
counts the fields (`JsonParsesALargeEventWithoutAMessage`).

## Cost

After a bare `json`, an event without a message that lacks a filtered field is parsed. Under `/loki`, a comparison of a parsed
label with a text that has a space reads the column's values.

## Test

`LokiStageTest` and `MetricTest.ANullFieldIsNoQuantity`. The model of `ModelTest` had the first two mistakes too, and now follows the manual.
