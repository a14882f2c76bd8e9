# A tail outlived its token

- **Found by** an independent tester (a model).
- **Symptom.** A Loki tail delivered lines after its token was removed.
- **Cause.** Only the headers of a request were authorized, once.
- **Fix.** A query is authorized again before its response, before each chunk of a streamed one, whose connection is then reset, and before each frame of a WebSocket.
- **Cost.** A copy of the headers and a few digests for each query; not measured.
- **Test.** `test_revoked_token_ends_tail` and `test_revoked_token_ends_streamed_response` in `tests/cluster/test_access_refusals.py`.
