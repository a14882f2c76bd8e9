# An attribute `service_name` moved its lines to `unknown_service`

**Found by** an independent tester (a model) of the fix in `bug-attribute-replaces-service-name.md`, which caused it.

**How it showed.** An OTLP resource had a pod name and `service_name=shop`, but no `service.name`. `{service_name="shop"}` no longer found its stored lines, and a deletion of `unknown_service` covered them.

**Cause.** The built-in `service_name` displaced the field even where it was only the placeholder.

**Fix.** On a row of `unknown_service`, only a stored stream label displaces the field, as in earlier releases. Label lists already read such a row as a line.

**Cost.** This differs from Loki, which renames the field.

**Test.** `test_attribute_names_the_service_of_a_stream_without_one` in `tests/cluster/test_query_metadata.py`.
