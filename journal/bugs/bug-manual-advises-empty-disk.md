# The manual advised emptying a disk that may hold the only copy

**Found by** a comparison of the manual with the runbook.

For a shard with two unreachable replicas, `docs/operations.md` said to start one "with an empty disk if need be". An
acknowledged line is on two disks, which may be those two. The page now says to start a node with its disk, as the runbook
does. Only text changed, so there is no test.
