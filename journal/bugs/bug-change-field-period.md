# A field value described other lines than its change

Found by an independent tester (a model) with real logs: one host had "100%" of an error, of which it had 28%.

**Cause.** `explain_change` dropped the final steps that had under half the lines of the largest, and the answer had no
`until`. The same mistake was in three more places: the period that a million lines shorten, the period that ends with a
burst, and the words "of these lines" for a share of only the lines that have the field.

**Fix.** Values cover the whole change. Only a period of over a million lines is shortened, to a step with a median
count instead of the peak. Each value has its period, that of its reference, and `on_all_lines`. Both clients print
them, and the search page opens them. Adding only `until` would have been true, but would still have blamed one host.

**Cost.** A change that starts with a burst scans its whole period, within the same million lines.

**Test.** `test_the_share_of_a_value_covers_all_lines_of_a_change_that_starts_with_a_burst` and
`test_a_value_of_a_burst_states_its_periods_and_the_lines_without_the_field`.
