# A field named `service` redirected queries and deletions

**Found by** an independent tester (a model) of the clients.

**How it showed.** An OTLP record of `shop` with the attribute `service="payments"` printed as `{"service":"shop","service_raw":"payments"}`.
The native API selected, counted and deleted it as a line of `payments`, and `service_raw` did not find it.

**Cause.** Only the renderer renamed the field. In a query, it outranked the built-in label.

**Fix.** In the native dialect, a field `service` that differs from the line's service is the label `service_raw`, for lines and for
columns. The Loki API and the rules of `1eb9553` are unchanged. So is a stream label `service`, by which a sender names its stream.

`ModelTest` then showed that `LabelReader` kept column paths that a parser's lookup overwrote, and so took a stream label for a field. It copies them now.

**Cost.** A filter or grouping on `service_raw` reads lines instead of columns. Beside a replica of `1eb9553`, a plain count now also repeats its
first round, since its result depends on the release.

**Tests.** `AFieldWithAnotherServiceIsServiceRawOnlyInTheNativeDialect` and `FieldReplacesTheServiceBesideAReplicaOfTheFirstVersion2`.
