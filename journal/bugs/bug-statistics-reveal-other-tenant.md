# Statistics told a tenant what another had logged

Found by an independent tester (a model) of the limits. `scanned_lines` of a query for a value was above 0 exactly if another
tenant had logged that value.

## Cause

A granule may hold lines of several tenants, and the id index and the template summaries describe all of them. Label filters were also
evaluated on the other tenants' values, which could have failed a query or slowed it down.

## Fix

A shared granule is a candidate whatever the id index says, and has no summary. Its statistics count the tenant's runs that pass the
selector, whether or not they are decoded. Filters see only the values of the tenant's rows. Counting only matches in such granules
would have cost nothing, but would have left the answer in `seconds`.

Positions, granule boundaries and timing still show that other tenants insert, and about how much. A position is the documented number of a shard's one log, and
any two that a tenant gets for its own inserts differ by the entries between them. Hiding that needs a log for each tenant, or opaque positions, which would break
clients that compare them. Neither was built, and timing would remain.

**No compatible fix is possible.** The API documents that tenants share the positions, so a program may pass one tenant's position with another's query. After tenant A's
insert, a replica that lacks it must refuse its position, and one that has it must not. So the position rises with that insert, and tenant B's next read must report at least as
much. Positions with random gaps would blur the amount but not the fact, and `_block` of `provenance` counts the same parts.
`test_positions_do_not_count_the_inserts_of_another_tenant` is expected to fail.

## Cost

With several tenants, an id lookup reads up to two granules in each time segment of each part, and a tenant whose lines fill no granule
has no id index. Nothing changes with one tenant.

## Test

`ScanTenantTest`.
