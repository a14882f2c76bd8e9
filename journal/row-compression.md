# A faster codec for rows

## Problem

LZ4 took 540 ns for each line of a cluster with three sites to compress the rows between them, and 89 ns to decompress them. That was a fifth of all ingest CPU.
It needs 2 ns a byte on rows: it hashes each byte of every id, and mispredicts about two branches for each short match.
