# An empty attribute with a built-in name was not returned

**Found by** an independent tester (a model) of the clients.

**How it showed.** An OTLP record had empty attributes `message`, `level`, `service` and `timestamp`. Its native line had none of them, although other values come back as `NAME_raw`.

**Cause.** They were stored. The renderer skipped every empty field with such a name, because an empty `message` field marks a native event whose message is empty.

**Fix.** A row with stream labels has no such marker, so the renderer returns its empty fields as `NAME_raw`. They are still no labels.

**Cost.** None. The rules of earlier releases omit them until an upgrade ends.

**Test.** `test_empty_attribute_with_a_built_in_name_is_returned` in `tests/cluster/test_query_metadata.py`.
