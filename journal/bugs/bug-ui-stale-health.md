# The web UI showed stale or contradictory health

Found by an independent tester (a model) of the web UI in Chromium, except the hidden tab, which was found while fixing the others.

## Cause

| Symptom | Cause |
|---|---|
| "Healthy" behind the prompt after a token was revoked | The poll waited for the prompt, and reported no failure |
| "Healthy" in the title of a hidden tab | Such a tab does not poll |
| "Inserts work on every shard" beside 0 voting coordinators | `store_quorum` lasts until the nodes' requests time out, whereas coordinators are asked afresh |
| The dead node was the first link of a page opened as `localhost` | The page compared its origin with the advertised URLs |
| "This node has no active replica" on a dead node | Every error of the request for the parts was taken for a 404 |
| A live chart stayed at "unreachable" after a restart | Only live lines were retried |

## Fix

The prompt discards the status, and hiding the tab marks it unknown. Without a voting majority the page says that inserts may fail.
The status names its node in `served_by`. Other errors than 404 are shown. A live chart retries transient errors.

## Cost

One more field in `/api/v1/status`.

## Test

`test_cluster_page_shows_no_health_after_its_token_is_revoked` in `tests/ui/test_sessions.py`, and the last four tests of
`tests/ui/test_outages.py`.
