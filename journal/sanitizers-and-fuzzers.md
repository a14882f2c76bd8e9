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
