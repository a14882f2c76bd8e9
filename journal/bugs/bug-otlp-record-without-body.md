# An OTLP record got 200 and was stored without its body

**Found by** an independent tester (a model), on real processes.

**How it showed.** A JSON record with `string_value` and `time_unix_nano` was stored with no message, null attributes and the service `null`. Protobuf with the
deprecated field 1000 got 200 and stored nothing. A Loki stream with `labels` in place of `stream` lost its labels.

**Cause.** The decoders skipped unknown members, also where such a member was the only content.

**Fix.** Members of a record, an attribute and a value match in any letter case and with underscores. A value of an unknown kind is kept as text. Field 1000 is read unless
field 2 is set. A nonstandard spelling of the resource's `service.name`, and Loki's `labels`, get 400.

**Options.** Reading those two as well would move the lines to another shard than release 0.4.0 chose. Under the same batch key, a retry across the upgrade could lose
lines, and under another key it would repeat them. Refusing every nonstandard name would drop batches in which only `trace_id` is misspelt.

**Cost.** None for standard names, which are compared first.

**Tests.** `IrregularInput.OtlpRecordMayHaveProtobufNames`, `ServiceUnderANonstandardNameIsRefused` and `DeprecatedOtlpListIsReadUnlessTheNewOneIsSet`.
