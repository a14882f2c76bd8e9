# Sanitizers and fuzzers on the row codec, part format 4 and the query caches

## Problem

The row codec, the match finder, the id index of part format 4, the caches of fragments and summaries, and the receive and write paths without a copy are hand-written, vectorized or shared
between threads. No sanitizer had run on them. The fuzz target `peer_payload` reaches the row codec only with raw bytes, and `part_file` has only small id indexes.

## New fuzz targets

- `row_codec` checks the round trips of `compress_rows` and `compress_words`, and decodes edited blocks. Each result must be the same with all three instruction sets and with any padding bytes.
  The buffers that it passes in have exactly the documented padding.
- `id_index` writes indexes of formats 2 to 4, copies them into one, looks up their entries, and then reads and copies the result with edits. Its indexes are too small for the writer's runs, which a unit test covers.

## What ran

The code was that of "Record the link window's results on real processes", with the fix below where noted. Most files outside `part` were compiled with `-O0` to save time.

| Build | What ran | Result |
|---|---|---|
| `asan` | All 90 tests of `part` and 79 of `rpc`, with and without AVX-512 | No report |
| `asan`, with the fix | 56 tests of `query`, with and without AVX-512: fragments, summaries, pruning, id lookups, leases, hedges and rollups | No report |
| `fuzz` | `row_codec`, 97,000 inputs; `peer_payload`, 125,000; `rollup`, 9,800; `part_file`, 5,400 | No finding |
| `fuzz` | `id_index`, before the fix and then for 14,700 inputs with it | [One finding](bugs/bug-merge-into-older-format-is-unreadable.md) |
| `tsan`, with the fix | Three nodes in three sites with TLS, for 310 s: 940,000 lines, merges, two restarts of a node, and 7,300 queries from 8 threads, with index caches of 4 and 1 MiB | No report. Each answer equalled that of the release build. |

One of the three runs of `wintrail-bench` reused the service prefix of the previous one, and so reported that run's lines as wrong answers and duplicates. The cluster had exactly the 580,000 lines of both,
and the same run with a new prefix passed.

## What did not run

- Under AddressSanitizer: the other tests of `query`, the other modules, the simulations, and a server. `ScanPropertyTest.CountsFromRollupsAgreeWithTheStages` and one of the two
  `RandomCountsGiveTheAnswerOfTheStages` were stopped before they ended, and the tests after them did not start.
- Under ThreadSanitizer: deletions, tiering, backups, and a node with several shards.
