# Format version 5, and the end of the code for release 0.3.0

**Problem.** The fixes of release 0.5.0 add log entries and fields that 0.4.0 would misread. The code also had one predicate,
`has_newest_format`, for two questions: whether a node of the previous release may be a member, and whether the map is from before version 4.

**Decision.** `has_newest_format` means version 5, and gates what 0.4.0 cannot read. `has_supported_format` means version 4 or later, and
guards the migrations of older maps. A cluster below version 4 serves no lines until every node runs this release, as one of version 1 did
before. That made these unnecessary: the probe that told 0.2.0 from 0.3.0, remote alias rows, pieces without a table, part files without a
checksum in their temporary name, merges into the older part format, and rules without peers.

A give-up used to raise the format version, because an older map has no lineage. It now does so only below version 4, so a give-up during the
upgrade from 0.4.0 does not need every node to be upgraded.

The reserved fields of messages and checkpoints stay, because the later fields are found by their order.
