# The second independent check

The [first check](independent-check.md) passed P1 and P8 while acknowledged lines could still be lost: it injected one kind
of fault at a time, and took the manual's caveats as given. This one was again written from the requirements and the manual,
without the source or its tests. It treated each caveat as a suspect. [promises.md](../docs/internals/promises.md) has the current result.

## What was added, and why

- **Model clients.** The recorded workload can only bound an answer, between what was acknowledged and what was sent, and
  its queries never slide. A cache that is wrong by one late line passes it. A client that waits for each acknowledgement
  knows the one right answer, also during faults. Giving each its own tenant lets several run at once, and with equal
  services, keys and queries they also test isolation. Each ends by showing that it notices one missing line.
- **Snapshots in combination:** an old disk, a lagging replica and a rolled-back store, started in a random order, with an
  operator who runs `restore-log` too early. The same script runs beneath `add-shards`, moves, widening and deletions.
- **Mistakes:** a cloned node, needless flags, unset shell variables, forgotten and repeated restore steps.

## Failures of the product

| Found on | Failure | Scenario | Outcome |
|---|---|---|---|
| `5964d4e` | **Every acknowledged line was deleted.** The store and one disk returned to a snapshot from before the retention was lengthened, and a second node had been down. No log had changed, so the shards started, and two nodes applied the old retention. With inserts after the change, the same faults lost nothing. | `roll_back_retention_of_idle_cluster` | Fixed: the setting is in each shard's log |
| `84b8b21` | **Blocks of a returning given-up machine were appended with some or none of their rows,** always of the tenant that is not `default`, in four of seven runs. Three runs of earlier commits, all with seed 1, had passed. | `return_given_up_machine_with_only_copy` | `5ce8be4`: an empty granule filter selected only the default tenant. |
| `8c13006` | **`admin delete --tenant ""` deleted the default tenant's lines,** as did an empty header. | `delete_by_mistake` | Fixed |
| `8c13006` | A page or tail cursor silently skipped undeleted lines after a deletion. The manual listed this as a limit, for pages only. | `delete_between_pages` | The cursor is refused |
| `4cbaec9` | That refusal also reached a query without a cursor. | `widen_services_through_random_faults` | Fixed in `84b8b21` |
| `45cc142` | `index/volume_range` omitted the lines after the last whole step. | `isolate_tenants` | Fixed |
| `46852e3` | A gateway with an old map answered a valid cursor that named a new shard with a permanent 400. | `add_shards_behind_old_gateway` | Fixed |
| `46852e3` | 19 of 98 streamed answers were cut off by overload, with no node down. | `overload_of_exports` | Fixed |
| `46852e3` | On a host that other programs saturated, 1,547 of 2,139 queries failed over a backlog of parts. 0.1.0, run beside it, failed none. After `24a4113`, 299 of 428 scans still timed out, at equal node CPU. | `drain_backlog_of_12000_parts` | 27 timeouts on `4cbaec9`, and none on `84b8b21`, on a less busy host |
| `5964d4e` | `restore-log` printed a dead node's connection error instead of the refusal that names `--give-up`. | `roll_back_store_beside_lagging_replica` | Fixed |
| `5964d4e` | A node that a clone had displaced exited again when it was restarted. | `start_clone_of_running_node` | Passed in later runs |

## Checks that were replaced

| Check | Documented change | Now |
|---|---|---|
| Two restores with a node absent | `restore-log` refuses | The refusal is required, then `--give-up` must lose nothing |
| The tail equals the final export | A give-up or a deletion may invalidate a cursor | Only those may. The old tail must have no gap, and the new one every later batch. |
| `hold_back_repair` | The start rule | One scenario with the old assertions, one in which status must name the machine to give up |
| A keyless one-line retry is stored once | It takes ten distinct times | Once with a key or ten times, three times with nine |
| `unwrap`, `unpack` and `ip()` are refused | They exist | Their answers are checked, and three other constructs must be refused |
| Version 2 is refused | It is current | Version 3 is refused, and so is a peer of version 1 |
| Each query of `metrics.md` has a result | Three list problems | Those must be empty, and their inverses not |

## Wrong guesses

- The first rule for a refused tail assumed that blocks arrive in order. A poll sorts several blocks by time, so two records
  showed gaps that were only the rest of an unfinished poll.
- `overload_of_small_requests` lost thousands of connections at a host load of 200, and the new TLS code was suspected. 0.1.0
  beside it failed in the same way. The likely cause is that the sender's one event loop misses the 10 s handshake timeout.
- `use_own_etcd` had an insert acknowledged after etcd reported a full store, and the alarm was thought not to be raised yet.
  The scenario now asserts the alarm, and the insert is still acknowledged in some runs. The line is stored. The cause is unknown.
- Suspects that held: keyless equal lines under faults, retries of every protocol across the upgrade, shared long queries,
  tenants before all nodes of a new cluster have started, backups during growth, and masks through rebuilds.

Nothing here ran on separate machines. Power cuts were those of the loop devices.

## The repeat on `5ce8be4`

151 of 155 passed. The branch recovery scenario also passed with seeds 1 to 4. New and open: in `mix_snapshots_on_five_machines`, one coordinator was
empty and two started from data that gave them no quorum, so `restore-log` answered `no_quorum` for 60 s. We did not find out why those two elected no
leader, or try emptying one of them. The later commits changed the removal of replicas, and this check has not run on them.
