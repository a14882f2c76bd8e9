# Basic authentication passed across sites

- **Found by** an independent tester (a model).
- **Symptom.** A request with `Sec-Fetch-Site: cross-site` and no `Origin` was accepted.
- **Cause.** A request without `Origin` counted as same-origin.
- **Fix.** `cross-site` and `same-site` count as cross-origin.
- **Cost.** A link from another site to an API URL cannot use basic authentication.
- **Test.** `test_cross_site_basic_authentication_is_refused` in `tests/cluster/test_access_refusals.py`.
