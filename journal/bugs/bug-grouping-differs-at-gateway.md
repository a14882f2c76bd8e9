# Shards and the gateway grouped aliases differently

Found by an independent tester (a model) of the queries. Under `/loki`, `sum without (service)` aggregated across services and
`max without (service)` did not. Natively, `by (service)` differed after a stage dropped that label.

## Cause

Under `/loki`, `service` names the label `service_name` only on a line without stream labels, which a series key does not show.
Natively, the gateway fell back to `service_name` although the shard had found no `service`. Its `without` also ignored Loki's
spelling of non-ASCII names.

## Fix

A scan lists the names that the gateway will exclude, and the shard marks each label that only an alias of one names. The
gateway uses no alias for a name that the shards have resolved.

## Cost

One trailing field of a scan. A shard of an earlier release sets no marks, so its series stay apart as before.

## Test

`MetricTest.ShardsAndTheGatewayGroupAlike`.
