# Under `/loki`, `without` kept an empty label only in some queries

**Found by** an independent tester (a model) of queries.

**How it showed.** `sum without (path) (count_over_time(...))` kept `{user=""}` apart from `{}`. With `1 *` before the operand, it merged them.

**Cause.** The plan turned `sum`, `min` or `max` into a grouping of the range aggregation, which the shards compute. A range aggregation keeps empty labels, and the
gateway's aggregations remove them.

**Fix.** The shards still group, and the gateway aggregates their series again with `without ()`. No message changes, so replicas of any release give that answer.

**Failed attempt.** An earlier fix kept empty labels on the gateway too, and failed `ModelTest`. It is also further from Loki, whose vector aggregation builds the labels
of a `without` with Prometheus's `labels.Builder`, which deletes empty ones. Loki hashes the group before that, so it can return two series with equal labels. We merge those.
This comes from reading the source, not from running Loki.

**Cost.** The gateway holds the groups of such a query once more, within its memory limit, as it does for `avg without`.

**Test.** `MetricTest.ShardsAndTheGatewayGroupAnEmptyLabelAlike`. The model of `ModelTest` had copied the difference, and now applies one rule to every vector aggregation.
