# OTLP values with one name hid each other

Found by an independent tester (a model) of the clients. A resource and its record both had `host.name`. No filter saw the resource's value, and
the returned line had the key twice.

**Cause.** Resource, scope and record attributes, and the record's ids, all became fields under their own names, of which queries take the last.

**Fix.** The last value keeps the name, so every filter that matched still does. Each earlier, different one gets `_raw`, `_raw_2` and so on. No row changes
its service, so the batch key stays, and a retry across the upgrade is stored once.

An attribute `level` was returned as a second `level_raw` beside that of the severity text. It is now returned as `level_raw_raw`.
A later lead was that `| level_raw_raw="gold"` does not match it. On real processes that holds for a pushed label shown as `level_raw` and for `message_raw` too: the suffix is only
how a line shows a built-in name, as documented. A stored `level_raw_raw` matches, and so do `any_field("gold", "level")` and Loki's `| level="gold"`. It was left so, because a second
name would change what existing filters and deletions on `level_raw` select.

A tester (a model) showed that the first version's `url_raw` hid a sender's `url.raw`. A new name must now be unused as a label (`RenamedValueHidesNoOtherLabel`).

Renaming in queries would also cover stored lines. It was not built, because columns and indexes are found by the stored name.

**Open.** A developer (a model) found that a native line can still have a key twice. On real processes, that happens if one of the resource and the record has a scalar and the other a map under one key:
the line has `"a":"1","a":{"x":"1"}`, and JSON readers see only the last. The decoder compares whole paths, and the renderer keeps stored keys. Two equal scalars also repeat the key, which hides no value.
No fix was tried (`LineRendererTest.ScalarAndObjectOfOneNameHaveUniqueKeys` is expected to fail).

**Cost.** `ingest_decode` on lines with six attributes, three alternating runs on a loaded host: 360 to 430 ns a line before, and 414 to 456 after, for protobuf;
374 to 403 and 447 to 458 for JSON. Stored lines do not change. Names that differ only in punctuation, such as `a.b` and `a_b`, still are one label, as in any event.

**Test.** `OtlpDecoder.RenamesValuesThatALaterOneWouldHide`, `test_filters_see_each_otlp_value_of_one_name` and
`test_otlp_attribute_named_level_is_returned_beside_the_severity_text`.
