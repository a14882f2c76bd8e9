# A transfer coding before chunked was ignored

- **Found by** an independent tester (a model).
- **Symptom.** A body with `Transfer-Encoding: deflate, chunked` was stored as binary text.
- **Cause.** Beast checks only the last coding.
- **Fix.** Anything but one `chunked` is a 400.
- **Cost.** Nothing for ordinary clients.
- **Test.** `test_other_transfer_coding_is_refused` in `tests/cluster/test_access_refusals.py`.
