# An empty tenant name selected the default tenant

- **Found by** an independent tester (a model).
- **Symptom.** An empty `X-Scope-OrgID` or `--tenant ""` read and wrote `default`.
- **Cause.** The server and the client took an empty name for an absent one.
- **Fix.** The server answers 400, and the client refuses an empty `--tenant` or `WINTRAIL_TENANT`.
- **Cost.** Clients that send an empty name must omit it.
- **Test.** `test_empty_tenant_is_refused` in `tests/cluster/test_access_refusals.py`.
