# Sanitizers and fuzzers before release 0.4.0

## Problem

The sanitizers and the fuzzers need three further builds of about 120 core-minutes each, so `make test` leaves them out, and the CMake options
`WINTRAIL_SANITIZERS` and `WINTRAIL_FUZZ` are off by default. None of them had run on the code written since release 0.3.0 (`ebc1ab7`).

## Parsers without a fuzz target

The list came from the functions and `decode_value` calls that were added since `ebc1ab7`, and from every type with a `Reply`.

| Input | Target that reads it now |
|---|---|
| Seven requests between nodes, six of them of recovery; mask files, batch claims, tail records, preconditions, deletion scopes and four other encoded values | `peer_message` |
| Resume keys, the location of the tier, the URLs of Alertmanager and remote write, and the names of quarantined files | `request_text` |
| The body that `recover-quarantine` sends. `ingest_decoders` left out exactly this format. | `row_batch` |
| The captures of `pattern` and `regexp` in a template, compared with those in its messages and with RE2's | `capture_extractor`, which is new |

The key files of the deduplication window have no target. Only the process that wrote one reads it, and it verifies a checksum before it uses any byte.
The XML of S3 and the header `Wintrail-Retry-Age` are each read by one library call.

## What ran

The machine was shared, with a load of 100 to 250 on 32 cores, and a build advanced by 5 to 25 files a minute. So none of the three `make` targets ran in full.
A precompiled header saved 5% of one file's CPU time, and `-O0` saved 32%. The ThreadSanitizer and fuzz builds therefore compiled the tests and the modules
outside the data path, such as `cli`, `server` and `replica`, with `-O0`.

| Build | Commit | What ran | Result |
|---|---|---|---|
| `asan` | `9cbfdc41`; 14 of the cluster files with the fix below | 474 unit tests of 11 modules, and 413 tests in 24 cluster files | One finding. After its fix, the two files that it had failed pass. |
| `tsan` | `d112c3ff` with that fix | 174 tests in 15 cluster and fault files, among them `test_random_faults.py` and the scenarios of temporary replicas | One false report. A test that was expected to fail passed, because the tests were older than its fix. |
| `tsan` | `2ce625e4` | 105 unit tests of `runtime`, `rpc` and `tier`, and 132 tests in 9 cluster and fault files | No report. One query of `test_patterns.py` reached its limit of 30 s. |
| `fuzz` | `4a511531` | All 28 targets for 60 s, and ten of them for 200 s more, at the lowest priority | No finding |
| A server from the objects of `fuzz` | `4a511531` | 112 tests in 8 cluster and fault files | No report. That query and one of `test_tiering.py` timed out. |

The query of `test_patterns.py` reads 306,000 lines. It passed with the first ThreadSanitizer build, and later timed out with both builds side by side, so the cause is the machine's speed.
The whole test takes 8 s with the release build.

The slower fuzzers reached few inputs: 1,813 for `part_file`, 6,467 for `peer_message`, and about 15,000 each for `row_batch` and `rollup`. The first run of `part_file`
exceeded the 10 s for an input while it built its samples, which takes 0.7 s alone.

These did not run:

- Under AddressSanitizer: the unit tests of `ingest`, `query`, `recovery`, `rpc`, `rules`, `runtime`, `server`, `shard_state` and `tier`.
- Under ThreadSanitizer: the unit tests of the other 17 modules.
- Under either: the simulator, the scripted simulations and the load simulator.
- The planted bugs. Only the check that their patches apply ran.

## Findings

**A read from a returned stack frame.** A query thread reuses its `GranuleReader`, which kept the last granule in order to read its weight at the next opening. A count from rollups
makes a granule whose location belongs to the job's stack frame. The stale weight decided only whether to free buffers, so no answer depended on it. The reader now notes the weight when it opens
the granule. `DoesNotReadTheLocationOfItsPreviousGranule` fails under AddressSanitizer without the fix.

**A false report about the audit log.** Each audit record has its own logger, and libspdlog's writer thread releases the last reference. That library is not instrumented, so ThreadSanitizer
sees the deletion without the atomic decrement before it. One logger for the process would also have removed the report, but the code is correct and was frozen, so `tests/tsan.supp` suppresses it.
