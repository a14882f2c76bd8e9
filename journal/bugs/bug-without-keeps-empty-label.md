# Under `/loki`, `without` kept an empty label only in some queries

**Found by** an independent tester (a model) of queries.

**How it showed.** `sum without (path) (count_over_time(...))` kept `{user=""}` apart from `{}`. With `1 *` before the operand, it merged them.

**Cause.** The plan turned `sum`, `min` or `max` into a grouping of the range aggregation, which the shards compute. A range aggregation keeps empty labels, and the
gateway's aggregations remove them.

**Fix.** The shards still group, and the gateway removes the empty labels from their results before it sums these (`CountMerger::remove_empty_labels`). No message changes, so replicas of any release give that answer.

**Failed attempt.** An earlier fix kept empty labels on the gateway too, and failed `ModelTest`. It is also further from Loki, whose vector aggregation builds the labels
of a `without` with Prometheus's `labels.Builder`, which deletes empty ones. Loki hashes the group before that, so it can return two series with equal labels. We merge those.
This comes from reading the source, not from running Loki.

**Regression.** The first fix aggregated the series again with `without ()`, which holds every point of every series. An independent tester (a model) of that change got 400 for the memory limit
from `topk(5, sum without (path) (...))` with 5,000 series and 1,000 steps. The series are now joined before their windows are expanded, so they stream into `topk` again.

**Cost.** The gateway searches each shard's result once, and copies and sorts one that has an empty label.

**Test.** `MetricTest.ShardsAndTheGatewayGroupAnEmptyLabelAlike`, and `WithoutThatShardsComputeDoesNotHoldEveryPointOfEverySeries` for the regression. The model of `ModelTest` had copied the difference, and now applies one rule to every vector aggregation.
