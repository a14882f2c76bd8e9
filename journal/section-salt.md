# Binding a part's sections to its log entry

## Problem

The black-box check overwrote one part file of a running node with the bytes of another part, as a misdirected write or
a careless restore would. Every section checksum still passed, since each covered only its own payload. The node answered
with the other part's lines. Then it merged them, and all three replicas kept the wrong rows for good. Only the scrub
compared a file with the logged checksum, and at its default rate that takes hours.

## Options

| Option | Verdict |
|---|---|
| Compare the footer with the logged size, row count and time range | Not enough: the two parts of the test agreed in all three. |
| Hash each merge source in full | Protects merges only, and reads every source twice. |
| Log the footer's checksum | Misses a file that changes after its footer was cached. |
| A tree of checksums from the footer down | Sound, but adds 8 bytes for each section to index pages, which must stay in memory. |
| **Salt each section's checksum** with a logged value and the offset | Chosen: 8 bytes for each file and each entry, and one XOR for each section. |

The salt is applied after hashing, so a merge that copies a granule replaces each checksum without hashing the payload
again. It is derived from the batch keys, and a merge adds up its sources' salts, so that it stays reproducible.

## What it uncovered

The first version hashed the sources' salts, and 4 of 4,000 simulator seeds failed. A replica that reproduced a merge from
differently grouped sources now got a file of the logged size with other bytes. It renamed the file to the logged id before
it compared the checksums, and after a crash in between it adopted the file by name and size. That bug was old, but until
then equal sizes had meant equal bytes. The comparison now precedes the rename.
