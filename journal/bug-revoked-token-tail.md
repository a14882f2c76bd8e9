# A tail outlived its token

- **Found by** an independent tester (a model).
- **Symptom.** A Loki tail delivered lines after its token was removed.
- **Cause.** Only the headers of a request were authorized, once.
- **Fix.** A query is authorized again before its response, and a WebSocket before each frame. A streamed response that has begun still ends normally.
- **Cost.** A copy of the headers and a few digests for each query; not measured.
- **Test.** `test_revoked_token_ends_tail` in `tests/cluster/test_access_refusals.py`.
