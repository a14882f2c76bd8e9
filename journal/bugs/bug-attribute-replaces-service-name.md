# A record's attribute replaced the `service_name` of its stream

**Found by** an independent tester (a model) of the clients.

**How it showed.** An OTLP resource had `service.name=checkout` and `k8s.pod.name`, and a record had the attribute `service.name=payments`. `{service_name="checkout"}` missed that line, and
a deletion of `{service_name="payments"}` deleted it. A Loki push of `{app="checkout"}` with such metadata did the same.

**Cause.** Ingest stores the stream label `service_name` only for a stream without another label. Otherwise it is built in, and a field precedes a built-in label.

**Fix.** On a row with stream labels, queries rename such a field to `service_name_extracted`, as if the stream label were stored. Lines, columns and label lists follow `reserves_service_name`.
Storing the label instead would have left stored lines wrong. Decoding is unchanged, alias rows included, so a batch keeps its pieces and its key.

**Upgrade.** The rules of earlier releases are unchanged. So a deletion that such a release sent selects what it did before, and one whose lines differ between the releases gets 409 during an upgrade.

**Cost.** A query that relied on the field must name `service_name_extracted`, except in the case of `bug-attribute-of-unknown-service-renamed.md`. That case and the earlier rules need the alias rows that such a field still writes.

**Not changed.** A parsed label `service_name` still precedes the built-in one, as `docs/logql.md` says. Loki renames it.

**Test.** `test_metadata_does_not_replace_the_service_name_of_a_stream` in `tests/cluster/test_query_metadata.py`.
