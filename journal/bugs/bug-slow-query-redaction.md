# The slow-query log kept quoted text

- **Found by** an independent tester (a model).
- **Symptom.** Text after a comment with a quote, or after `user.service=`, was logged.
- **Cause.** A regular expression stood in for the lexer.
- **Fix.** The logged query is rebuilt from the tokens of the lexer.
- **Cost.** The logged query loses its line breaks.
- **Failed attempt.** Dropping comments broke an existing test, which expects `?` in their place.
- **Test.** `test_slow_query_log_omits_quoted_text` in `tests/cluster/test_access_refusals.py`.
