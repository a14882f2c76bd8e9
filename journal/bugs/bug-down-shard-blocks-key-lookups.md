# After a routing change, a down shard blocked unrelated services

- **Found by** independent testers (models).
- **Symptom.** For an hour after `add-shards`, a shard with two replicas down made gateways refuse services that had never been routed to it. It also
  delayed the batches of other shards on its surviving node by 1.5 s or more.
- **Cause.** A gateway looked a batch's key up in every former group of a piece's group, not of its services, and needed every answer. All lookups for one
  node shared a message, whose reply waited for the slowest shard.
- **Fix.** Only the groups that held one of the batch's services are asked. A message carries the lookups of one shard. Its format is unchanged.
- **Cost.** A batch that needs a lookup passes a worker thread first, and a node that writes several shards gets more lookup messages.
- **Test.** `RoutingBesideDownShard.*` in `tests/simulation/routing_test.cpp`.
