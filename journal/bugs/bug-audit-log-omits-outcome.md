# The audit log omitted an outcome, or the parameters that took effect

**Found by** two independent testers (models).

**How it showed.** An interrupted `add-shards` created 58 shards, and left no second line. After 16 unknown parameters, a shortened retention was logged without its tenant and value.

**Cause.** A disconnection destroys the handler before it logs. The record kept the first 16 parameters of any request, and the handlers ignored unknown ones.

**Fix.** The record logs an unknown outcome when it is destroyed without a response. An authorized request is logged with all of its parameters, and
[unknown ones are refused](bug-late-or-misspelt-command-applies.md).

**Test.** `test_command_whose_client_disconnects_is_logged_with_an_unknown_outcome`.
