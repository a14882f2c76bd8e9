# Requests without a token held memory

- **Found by** an independent tester (a model).
- **Symptom.** Stalled bodies of `GET /ready` filled the receive buffer, and kept their parsed parameters in memory.
- **Cause.** Routes that need no token received a body like any other.
- **Fix.** They answer 400 at once to a request that declares a body. A refusal also [frees the parsed parameters](bug-tokenless-parameters.md) before it discards the body.
- **Cost.** Nothing for ordinary clients.
- **Test.** `test_tokenless_endpoint_takes_no_body` in `tests/cluster/test_access_refusals.py`.
