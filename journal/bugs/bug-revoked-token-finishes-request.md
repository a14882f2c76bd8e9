# A revoked token finished a deletion, and a failed reload went unnoticed

**Found by** an independent tester (a model) of rules and tenants.

**How it showed.** A token sent a deletion's headers, was revoked, and then sent the body. The lines were deleted, and the audit log named no token. If the reload
failed instead, the token stayed valid, and only that node's log said so.

**Cause.** Only queries repeated their authorization after the body had arrived.

**Fix.** Every request repeats it, with its tenant, once the node has reloaded its tokens. A failed reload makes the status `DEGRADED`, and is listed with its cause.
A command that has already started to act runs to its end, under the token's name.

**Test.** `test_revoked_token_cannot_finish_its_request` and `test_status_reports_a_failed_reload_of_the_tokens`.
