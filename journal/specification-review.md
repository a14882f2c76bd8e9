# Reading the code against its specifications

The tests had been written by the authors of the code, from the same understanding. So the code was read once more
against what etcd, Linux, Loki and the other protocols actually do, and fed input as users save it. Each mismatch below
is fixed and has a regression test, unless it is listed as left.

Sources that were opened: etcd's `v3rpc/key.go` and `rpctypes/error.go`; Loki's grammar for label filters, `log/parser.go`,
`pattern/pattern.go`, `loghttp/params.go` and its tail handler; the OTLP specification on empty requests; toml++'s
tracker and Unicode tables; `fsync(2)`. HTTP/1.1, `_bulk`, gzip and the other system calls were checked from knowledge of
their specifications and by requests to a running node.

## Lost data

| Found | Cause | Fix |
|---|---|---|
| rsyslog lost a batch that a starting or overloaded node refused | It resends only after a broken connection. The bulk handler closed the connection instead of answering 503, but refusals from before the handler did not. | The rule moved to the dispatcher, which every 503 passes. |
| A Loki push with `entries`, or OTLP with `log_records`, got a success and stored nothing | Unknown members are ignored, as both protocols ask. | An object that has an array, but not the expected one, is a 400. |

## Crashes

A Loki push with an unquoted level, `{"level":info}`, dereferenced a null pointer: the JSON cursor returned empty text for
the bad value, and the row was processed before the error was checked. The cursor now returns `null`. The fuzz target found
it only in a second run on a kept corpus, so a single run of a minute proves little.

## Wrong answers

| Found | Expected |
|---|---|
| `a, b or c` in a label filter meant `(a and b) or c` | `a and (b or c)`. Loki's grammar gives the comma and the space no precedence, so its parser shifts. |
| `\|> "GET <_>"` matched only at the start of a line | Loki's line filter searches for the leading literal, although its parser stage anchors it. |
| `logfmt http_status` missed the key `http.status` | Loki compares the sanitised key. |
| `size > 5kb` skipped the values `10K` and `1Mi`, and a duration skipped the Greek `μs` | Loki reads them. |
| `\x41bc` in a Loki label or a logfmt value stayed undecoded | Go takes two hexadecimal digits, and C any number. Only the LogQL lexer knew; now one function serves all three. |
| The level `"INFO "`, as log4j's `%-5level` pads it, was not `info` | Normalised, with the original in `level_raw`. |
| `wintrail insert` stored a JSON array as plain text, without a warning | The same rows as over HTTP. It now rewrites the array as lines while it streams, so the size is not limited. |
| `wintrail insert` cut an indented JSON object between two batches | It cuts before the object. |
| An OTLP JSON time or severity written `1.8e18` or `9.0` became a field | Protobuf's JSON mapping allows both for an integer. |
| `--sites "a, b, a"` named three sites | Spaces around the elements of a list are removed. |
| `curl -F` stored the multipart boundaries as lines | 400, naming `--data-binary`. |

## Libraries and peers

| Found | Fix |
|---|---|
| Boost.URL 1.81 parses `http://127.0.0.1.example.com:3100/x` as the host `127.0.0.1` with the path `.example.com:3100/x`, so the client would have dialled port 80 of another host. The access check had its own parser for this reason. | That parser moved to `http/url.cpp` and serves both. |
| toml++ reaches `__builtin_unreachable` for some unquoted non-ASCII letters. The fuzz target had been restricted to ASCII to avoid it. | `server/toml.h` gives its Unicode tables the answer that toml++ later adopted. The restriction is gone. |
| etcd has renamed `--experimental-peer-skip-client-san-verification`, and is removing the old names. | The supervisor tries both spellings. The test uses a wrapper script, because only etcd 3.4 was available. |
| The Loki tail sent nothing while idle, so a proxy would close it, and it ended with the normal close code after a failure. | It pings after each empty poll, and closes with 1011 and the cause, as Loki does. |
| `cluster up` recognised a needed restore, and a removed node, by the wording of two messages. | A status field, `needs_restore`, and a shared constant. |

## Checked and correct

| Subject | What was checked |
|---|---|
| etcd transactions | A nested transaction may have 128 operations minus its parent's count, which the batcher reproduces. The largest single one has 103. No key is both put and deleted. Nested comparisons are evaluated before any write, so dependent transactions never share a request. |
| etcd sizes | Requests stay below 1 MiB. Against 3.4.23, 1.6 MB is refused with code 3, and a response of 10 MB passes the gateway, so a batch of log slices is not cut at gRPC's 4 MB. |
| etcd paging, compaction, watches | Slices are limited to 512 entries, and the reader continues until it has the head. No read names a revision, so compaction cannot fail one. There are no watches or leases. |
| etcd errors | Every failure of a write, `request timed out` and `leader changed` included, has an unknown outcome. A resent transaction falsifies its own comparison. Members rejoin as learners under a new id, one at a time. |
| `fsync` failure | Nothing is synced twice and trusted: the local log is rewritten from memory, and a partial part is copied to a new file. |
| Directories and `rename` | Data is synced before a rename and the directory after it. New directories are synced up to the root, and each start syncs the part directory before it lists it. |
| `O_DIRECT`, short writes, `EINTR`, `ENOSPC` | Unaligned ends go through the page cache, `EINVAL` falls back to it, both loops continue after a short count, and `EDQUOT` counts as a full disk. `fallocate` is not used. |
| Resends | Neither the peer transport nor the HTTP clients ever send a request again. A closed connection fails its calls, as undelivered only if their frame was not completely written. |
| HTTP/1.1 | Chunked bodies, trailers, `100-continue`, absolute targets, HEAD, lingering close, and control characters in header values. |
| gzip, zstd | Concatenated members and frames are read, and truncation is a 400. |
| Prometheus | `promtool check metrics` accepts the output. |
| Provenance | A user's field `_shard` comes back as `_shard_extracted` when `provenance=true`. |
| Input forms | 22 to 55 variants of each sample (line ends, byte-order marks, encodings, letter case, date forms) through the four endpoints, the client and the configuration file. The JSON array and the OTLP numbers above were the silent misreadings. |

## Left as it is

| Difference | Reason |
|---|---|
| A client that shuts down its sending side after the request gets no response | It cannot be told from a client that has left, whose query must stop. |
| `NaN`, a trailing comma or a comment makes a JSON line a message, with a warning | Nothing is lost, and the line is not JSON. |
| A false template condition prints as empty text | Template values are all text. The query page lists it. |
| etcd's `NOSPACE` alarm is not cleared automatically | The supervised quota is 8 GiB with compaction every minute, and 600 shards keep 600,000 small entries. The deployment page covers an external etcd. |
| The tests, `tools/compare` and `tools/faults` each have a class that runs `wintrail cluster` and reads `cluster.json` | They share about ten lines. Their jobs differ (assertions, CPU accounting, simulated machines), and a common module would need a search path in each. They were merged later; see [shared-harness.md](shared-harness.md). |
| A 401 or an early 503 on the OTLP path has the native JSON body, not a `google.rpc.Status` | Exporters decide by the HTTP status. |
