# Tenants and stream labels in the stored format

**Problem.** `X-Scope-OrgID` was ignored, so every tenant read every line. Pushed labels were folded into the service, the
level and plain fields, so `level="ERROR"` matched nothing and all pods of a service were one series. Version 1 parts have to
stay readable, as the default tenant's.

## Tenants

These options were weighed on paper; only the last was built.

| Option | Why not |
|---|---|
| Parts of their own for each tenant | A shard seals once a second, so parts and log entries would grow with the tenant count. |
| A hidden field, and a filter added to each query | Every shortcut that reads no rows (run counts, the time histogram, the template cache) would leak, or be lost. |
| **A prefix of the sort key** | Chosen. |

The key is `0xff tenant 0xff service`, and the bare service for the default tenant. Routing, sorting, the index, fairness and the
caches were already keyed by service, so they keep tenants apart unchanged, and version 1 keys need no migration. The time
histogram was the one structure that mixed all rows.

The test is noninterference (`tests/cluster/test_tenants.py`): about 350 answers of one tenant must be equal before and
after the others insert similar lines. Its first runs found that the endpoints never passed the tenant to the gateway, which the
scans' own unit tests could not see.

## Two names for one service

A stream may have `service="billing"` and `service_name="billing-worker"`. It is stored under one of them, and a query for one
service asks only that service's shards.

| Option | Cost |
|---|---|
| Store under `service`, and ask all shards for `service_name` | Grafana's own queries would ask 10 times the shards at 60, and 100 times at 600. |
| Store such rows in one group, which every query also asks | Twice the requests for every query, and a hot group |
| List the pairs in the cluster map | A gateway with an old map would answer without the lines. |
| **An alias row in both groups, in the same batch** | Nothing unless such streams exist; then one row a batch and one more round trip |

An alias row is acknowledged with its lines, so the freshness promise covers it. It belongs to a tenant that no client can
name, so the code that isolates tenants hides it.
