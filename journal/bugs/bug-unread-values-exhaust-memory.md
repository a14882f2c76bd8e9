# Unread label values took gigabytes beyond `--total-query-memory`

**Found by** an independent tester (a model) of queries.

**How it showed.** Twenty clients that did not read `detected_field/NAME/values`, or a field's value of 25 MB of NUL bytes, took 3.6 GB.

**Cause.** The three `detected_*` endpoints made one body, and released its charge before it was sent. Lists of values and series escaped a whole
element at once, on the event loop, to six times its charge.

**Fix.** Those endpoints stream a list that keeps its charge. Every list escapes a long string as it is sent.

**Cost.** The charge of a `detected_*` answer includes its sample until the client has read it.

**Test.** `test_unread_values_take_no_more_memory_than_their_charge` in `tests/cluster/test_large_results.py`.
