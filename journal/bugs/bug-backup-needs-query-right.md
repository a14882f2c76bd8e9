# `admin backup` refused a token with only the admin right

**Found by** an independent tester (a model) of the operator's tools.

**Cause.** The command read the total of its progress line from `/api/v1/status`, which needs the query right. The generated admin token has every right, which hid it.

**Fix.** A refusal of that request leaves the total unknown.

**Cost.** With such a token, the progress line shows the bytes so far as its total.

**Test.** `test_backup_needs_only_the_admin_right`.
