# A misspelled key gave a token every tenant

- **Found by** an independent tester (a model).
- **Symptom.** A token with `Tenants = ["a"]` read tenant `b`.
- **Cause.** The parser ignored unknown keys.
- **Fix.** An unknown key, in a token or at the top level, is an error that names its line.
- **Cost.** A node does not start with a token file that has extra keys.
- **Test.** `test_unknown_token_key_is_refused` in `tests/cluster/test_access_refusals.py`.
