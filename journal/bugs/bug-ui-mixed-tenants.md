# The web UI showed two tenants' lines together

Found by an independent tester (a model) of the web UI in Chromium. After Back changed the tenant, the open dialog of surrounding
lines kept the old tenant's lines and loaded the new one's. An edited tenant box stood over the old tenant's lines. While fixing
these, a third way turned up: after a revoked token was replaced in the prompt, the page kept the first token's lines.

## Cause

Requests take the tenant from the URL and the token from the session storage, but the dialog and Live outlived both.

## Fix

The dialog and its requests end with their search. Editing the tenant, or the opening of the token prompt, discards the search, and
signing in starts a new one. A response that was requested with an earlier token is dropped.

## Cost

None.

## Test

The first three tests of `tests/ui/test_sessions.py`.
