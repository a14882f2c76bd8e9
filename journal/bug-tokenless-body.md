# Requests without a token held memory

- **Found by** an independent tester (a model).
- **Symptom.** Stalled bodies of `GET /ready` filled the receive buffer, and kept their parsed parameters in memory.
- **Cause.** Routes that need no token received a body like any other.
- **Fix.** They answer 400 at once to a request that declares a body. Still open: the parsed parameters stay in memory while the refused body is discarded.
- **Cost.** Nothing for ordinary clients.
- **Test.** `test_tokenless_endpoint_takes_no_body` in `tests/cluster/test_access_refusals.py`.
