# A routing fence before the fork quarantined a returning machine's blocks

**Found by** the acceptance scenario `return_given_up_machine_to_regrouped_shards`. It passed once on `a50875b`, and later failed in every run on that commit too.

**How it showed.** Acknowledged lines were quarantined instead of appended, although the routing had not changed since the fork.

**Cause.** A fence counted as common to both histories only if a common block followed it. In a shard without a block between the fence and the fork,
it passed for the abandoned branch's own.

**Fix.** `find_branch_point` reports the fence version at the last shared entry.

**Test.** `BranchPointTest`. The scenario passed in five of five runs.
