# One tenant's expiry kept every returning deletion from being repeated

**Found by** a model's review of the guarantees' limits.

**How it showed.** A given-up machine returned with the only record of a deletion. Its branch had also expired rows of another tenant, so it only
reported the deletion, and the lines stayed visible. With one short retention in a busy cluster, that is every such deletion.

**Cause.** The replay cannot tell expired rows from deleted ones, and the state had one position for the expiries of all tenants. But a replay
touches only its own tenant's rows.

**Fix.** The state keeps that position for each tenant slot. A state that has passed through release 0.4.0 lacks them, and its last expiry then counts for every tenant.

**Cost.** Up to 1,024 further positions in a shard's state.

**What no replay can reach.** The filter is stored nowhere, because it often contains the secret that is being deleted. So the holder's files are
the only record of which rows matched, and in these cases they do not have it:

| Case | Two runs with the same bytes on every disk |
|---|---|
| The mask or the rewritten part is damaged or missing. | The deletion matched row 1, or it matched row 2. |
| The branch has expired the same tenant's rows in that block. | The same two: the expiry removed whichever row was left. |

A mask whose part is damaged has only row indexes. It is applied once the part has been fetched again. If the kept history has merged that part away first,
the indexes are not translated to the merge result, which might be possible and was not tried.

Each of these deletions is reported, also the last kind, which an earlier entry took for dropped. Hiding the tenant's whole range instead would omit lines that
nobody deleted. Refusing its queries until the operator acts would avoid both wrong answers. That needs a log entry and a command to lift it, and was not built.

**Tests.** `TenantRetention.ReturningDeletionIsRepeatedBesideTheExpiryOfAnotherTenant` and
`DeletionFold.ExpiryCountsForEveryTenantIfTheStateDoesNotNameItsTenants`. `DiskFailureAtReturn.DeletionIsReportedAfterDamageToItsFiles` shows the rest.
