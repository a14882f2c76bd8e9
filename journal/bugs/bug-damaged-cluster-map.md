# One flipped bit in the store's map deleted lines

**Found by** an independent tester (a model) of replication.

**How it showed.** One bit of the retention was cleared in one coordinator's database. Once that coordinator led, the next
change of the map copied the damage to all members, and every replica expired its lines.

**Cause.** etcd has no checksums. `read_stored_map` decoded `map` without comparing it with the checksum in `map_version`.

**Fix.** The raw bytes must match that checksum. If they do not, a node that holds the named version uses its own copy, so
the next change repairs the store. Any other node treats the map as missing. `restore-log` rewrites a damaged map.

**Cost.** A node without that version waits for an intact member, a change by another node, or `restore-log`.

[The store's other values](bug-damaged-store-log.md) had the same mistake.

**Test.** `MapVerification` in `tests/unit/coordination/map_verification_test.cpp` flips each bit of a stored map.
