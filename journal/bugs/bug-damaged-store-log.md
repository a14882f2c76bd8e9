# Replicas acted on damaged values of the store

**Found by** a model's reading of the code, after a flipped bit in the cluster map had deleted lines.

**How it showed.** In the simulator, one flipped bit of an entry was applied and written to the local log, which forked
that replica for good. One of a head moved every replica into an epoch that did not exist, or made all three give up their
logs. One of `genesis` started a replica with other voters. Unreadable `evidence` was never replaced, and `restore-log`
could not replace an unreadable head.

**Cause.** etcd has no checksums, and the hash chain was compared only after the entries had been applied.

**Fix.** `LogStore` follows the chain backwards from the head before it returns an entry. A slice that does not lead to the
head counts as a missing log: the replica stops inserts, takes the entries from its peers, and changes nothing else. A new
epoch needs a fence, a peer in that epoch, or a verified position in its range. `genesis` has a checksum after the bytes
that earlier releases read; their own values must agree with the map. `evidence` needs none, since only its equality with
a random value counts.

A checksum in the head was rejected: earlier releases compare its exact text.

**Cost.** Each entry that is read from the store is hashed twice.

**Test.** `DamagedStore` in `tests/simulation/damaged_store_test.cpp` flips every bit of an entry, a head and a genesis.
