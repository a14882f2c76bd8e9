# `query -C` printed lines twice if a match had `service_raw`

Found by an independent tester (a model) of the recent client fixes. Matches also appeared as context.

## Cause

A line was identified by the selector that read it, and matches with `service_raw` used another selector than the rest.

## Fix

Lines are identified by their service. If any match of a service has `service_raw`, each of its windows is the union of
both selectors.

## Cost

Such a service takes twice the requests.

## Test

`test_context_prints_each_line_once_if_a_match_has_a_second_service` and
`test_context_includes_lines_whose_labels_shadow_either_service_name` in `tests/cluster/test_exports.py`.
