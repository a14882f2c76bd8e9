# Parsing JSON lines at the gateway

## Problem

Every line is parsed once, and the whole cluster aims at 1,000 ns per line. The aim for decompress, parse, route, encode
and hash together was 150 ns. Parsing must also keep numbers as exact text, and let one bad line cost no other.

## Options

All figures are ns per line on the reference lines (252 B, 500 per request, 10 groups), from
`ingest_decode FILE 500 ndjson`. The shared machine ran the same loop up to twice as slowly for seconds at a time, so
each time is the best of at least 12 runs on different processors. Instruction counts (callgrind, which selects
simdjson's AVX2 kernel) are exact, and decided the small steps.

| Parser alone: every key and value visited, nothing built | ns |
|---|---|
| simdjson On-Demand, `iterate_many` | 95 |
| simdjson On-Demand, `iterate` for each line | 117 |

Both leave too little for the rest, and neither fits well. One unclosed string fails a whole `iterate_many` batch. Version
3.0.1 copies every string, does not validate values that are taken as raw text, and rejects the lone surrogates that
JavaScript writes when it truncates a string.

So `JsonCursor` uses simdjson's first stage (the vectorised structural index and UTF-8 check) and its unescaping, and walks
the index itself. That is an internal interface of simdjson, confined to `json_cursor.cpp`. It is also where the kernel is
selected at run time: the benchmark prints `icelake` here. Lines are indexed 32 KiB at a time. Indexing fails if a string
contains a newline, so success proves that each line has the tokens it would have alone; otherwise that chunk is indexed
line by line. A property test checks this independence, and another that exactly the lines that Boost.JSON accepts are
accepted. A fully hand-written scanner was not tried: the first stage is about 25 ns, which bounds its gain.

## Steps, each on top of the one before

| Change | Instructions | ns |
|---|---|---|
| First version, whole stage | 3,381 | 244 |
| Construct fields in place (a store-forwarding stall had 44% of the member loop's samples) | 3,387 | no measurable gain |
| Branch on the expected token instead of advancing by a flag | 3,368 | no measurable gain |
| Compare short names inline instead of calling `memcmp` | 3,373 | 229 |
| Cache the second of the previous timestamp; read digits eight at a time | 3,128 | 214 |
| One test for the usual string, with the rest out of line | 3,102 | 211 |
| Take the four canonical members while parsing, and skip the alias search when all are there | 2,453 | 180 |
| Read runs of string members with the cursor in registers; simpler alias ranking | 2,446 | 156 |

The wrong guess was that stalls and mispredictions dominated. A file of one repeated line cost the same 241 ns as the real
one, so the stage was bound by its instruction count, and a third of that was the search for aliases. The last step saved
few instructions but removed the reloads of the cursor after each store; it also took lines with other names (`time`,
`msg`) from 3,214 to 2,992 instructions, and from 236 to 211 ns.

## Literals, paths and escapes

Nested events spent their time outside the loop for string members: in the number grammar's byte loops, and in joining
paths with three copies of exact size. These changes were measured together, by the shared-processor method of
[part-encoding.md](part-encoding.md), as a share of the whole stage:

| Change | Input that it serves | Gain |
|---|---|---|
| Check a literal of up to 16 bytes with vector masks inside that loop, and join paths with padded copies | Nested events | −25% |
| Unescape 64 bytes at a time with AVX-512, leaving `\u` and other processors to simdjson | Stack traces | −7% |
| Both | Reference lines, real logs | −3% |
| Assign a field's members instead of passing them to `emplace_back`, which had reloaded them from the stack | Container logs | −3%, by itself |

## What is left

- gzip adds about 270 ns in libdeflate, more than everything else together.
- Debian's snappy calls `memmove` for each copy, which is a quarter of the Loki protobuf path.
- Nested events still cost several times simdjson's own parser; see [field-encoding.md](field-encoding.md).
- In three nodes with 60 shards at 1M lines/s, on the loaded machine, decoding was 11% of the nodes' CPU (about 310 ns per
  line) and sending pieces 7%, with ten pieces of 25 lines for each request.
