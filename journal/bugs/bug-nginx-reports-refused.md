# Through nginx, a stored batch had the outcome `refused`

Found by an independent tester (a model) of the clients. Its first node had frozen after passing it on.

**Cause.** nginx repeats a request at the next node, and returns only the last answer.

**Fix.** The documented settings turn `refused` into `unknown` in every 503, and in any other error after a first node has failed, such as a 401.

**Test.** `test_nginx_reports_no_outcome_as_refused` and `test_nginx_reports_a_refused_token_as_unknown_after_another_node_has_failed`.
