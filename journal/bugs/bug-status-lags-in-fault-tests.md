# Status said that a shard accepts inserts while they failed

## How it showed

| Case | What happened |
|---|---|
| `test_restore_log_brings_back_every_line_after_a_wipe_and_a_rollback`, once | The store was frozen for 1.8 s, and killed 1.5 s later. The checker joins failures that are under 2.5 s apart, so it saw 6.2 s of contradiction. Status noticed only the second outage. |
| `test_replica_catches_up_when_sources_are_deleted_during_its_fetch`, once | Staging took up to 4.6 s, so inserts timed out for 7.6 s. Every probe succeeded. |
| One replica down, and another paused while it was cut off from the store | Status counted the paused one. |
| Two unwritable replicas, of which the answering node could not reach one | Status assumed that the unreachable one could write. |

**Cause.** Status predicted inserts from probes, with a second model of the insert path. Each earlier fix had added a rule to that model.

## Options

| Option | Verdict |
|---|---|
| Further rules | No rule sees a slow link. |
| Only the outcomes of inserts | An idle cluster would have no status, and a success would hide two dead replicas until the next insert. |
| Outcomes, and probes only for shards without a recent one | The same delay for up to 5 s, although the probes already know. |
| Refuse for some seconds after any failure | Wrong in the other direction while failures and successes alternate. |
| A shard accepts inserts unless a probe of a plain necessity fails (store, disks, links), or its latest insert failed or is overdue | Chosen. The rule about store incarnations is deleted: the first failed insert shows that case. |

An outcome counts for 5 s. A piece is overdue 2 s before its deadline, which includes the allowance for a large piece, unless it still waits for credit or
its shard has answered another since. Nodes share their outcomes, so that a monitor need not ask the gateway that the clients use. A node's own outcome
counts first, because one gateway's broken link says nothing about another's inserts.

**Queries.** The first repetition of the slow-link test then failed for them. The merged sources stayed on disk for 60 s, probably under the lease of an export, so the link stayed slow that long. Exports through it
failed for up to 26 s on end, while the probes and small queries succeeded. So a round in which no replica answers a query, and a link to one has failed, now counts in the same way.

## The checker

While failures and successes alternate, either value of a Boolean is contradicted. So status also reports `recent_insert_failure_count`, and is then not `healthy`.
Treating a nonzero count as no claim would let a node report failures for ever beside a dead shard. So with a nonzero count, the checker still requires that every shard
acknowledges an insert within each 6 s of failures. With a zero count, and for the other claims, it is unchanged.
