# `label_replace` read no non-ASCII label during an upgrade from 0.1.0

**Found by** an independent tester (a model), by reading. A unit test reproduced it.

**How it showed.** At format version 1, `label_replace` with the source `año` set no label after a `without`.

**Cause.** The shards fold the name to `a_o` under the rules of 0.1.0, and only the gateway's groupings compared the folded name.

**Fix.** The lookup that `label_replace`, `group_left` and `group_right` share falls back to the folded name under those rules.

**Cost.** None.

**Test.** `GatewayReadsANonAsciiNameThatVersion1Folds`.
