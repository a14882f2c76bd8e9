# The third independent check

Like the [second](second-independent-check.md), this one was written from the requirements and the manual, without the source. Its suspects were what had
changed since `3036a39`: queries that skip former groups, new encodings, slow gateways, query credits, and the recovery of a stalled store.
[promises.md](../docs/internals/promises.md) has the current result.

## What was added, and why

- **A timeline.** The earlier clients send lines near the present, so a former shard that is wrongly skipped would seldom change an answer. Each insert of
  `Timeline` has its own ten minutes, and every node is asked for every service in each, and at the first and last line.
- **Routing that forks.** A given-up machine returns with a regrouping or a widening that the others lack, after they have made none, the same, or another.
- **Families of values** that tempt a packed encoding, with rare outliers, as fields, JSON and logfmt. They are compared, filtered, grouped and searched after
  a restart, merges and a deletion, also in parts of 0.1.0 and of `3036a39`.
- **Coordinators from diverged snapshots,** `restore-log` during a mere partition, a store at its quota, slow gateways, and abandoned queries.

## Failures of the product

| Found on | Failure | Scenario | Outcome on `156d725` |
|---|---|---|---|
| `5976010` | **Lines were stored twice.** Two histories each had a routing version 2. Blocks of the lost one were appended, and a retry did not find them. | `return_given_up_machine_after_other_regrouping` | Passes: they are quarantined |
| `e3d54e2` | **A service's query silently missed lines.** Blocks of a lost widening were appended on shards outside the service's group. The author of the first fix suspected this, and the scenario confirmed it. | `return_given_up_machine_after_other_widening` | Passes: a shard that gains a service logs a fence too |
| `f47edda`, `3036a39` | The returning machine kept its newer map. Status demanded `restore-log`, and queries of healthy nodes failed until it was run again. | `return_given_up_machine_with_lost_*` | Passes: the restored map outranks it |
| `f47edda` | `restore-log` succeeded on diverged coordinators, which lost their quorum 5 s later. A second run repaired them, and lost nothing. | `roll_back_coordinators_to_diverged_snapshots` | Passes |
| `f47edda` | At a host load of 110, five scans starved for 8 s while later ones took 0.5 s. | `drain_backlog_of_12000_parts` | Passes at a host load of 25, after a change to the queue's order. It was not repeated at 110. |

The second check's other open failures did not recur on `f47edda`: `mix_snapshots_on_five_machines` with seeds 1 to 4, `use_own_etcd` and `overload_gateway`.

## Wrong guesses

- The horizons were the main suspect, and held: beside a gateway that outlived a rollback, after a backup that spanned a regrouping, and when recovered
  blocks reached a shard late. The bugs were in the older recovery of branches, which no scenario had combined with a routing change.
- Repeating the lost regrouping passed, because both versions then meant the same. Only a different one showed the duplicates.
- No encoding altered or hid a value.
- Two new scenarios were themselves wrong; see [replaced-tests.md](replaced-tests.md).

## The run on `156d725`

Of 176 scenarios, 175 passed at their first run. `abandon_queries_through_faults` failed by its own mistake, and its replacement passed.
`regroup_services_with_other_labels` was written afterwards, and passed on the same binary. `resend_after_one_hour` did not run.

Narrowing takes over 25 hours and has no flag, so no scenario reaches it. Nothing here ran on separate machines.
