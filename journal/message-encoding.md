# Encoding peer messages

## Problem

Peer messages, log entries and checkpoints need a binary format that can gain fields. The hot message is the insert
piece: 40,000 a second, of about 8 KB, and up to 128 MiB.

## Options

1. **`common/encoding.h`** derives the encoding from each struct's declaration with Boost.PFR. A decoded byte field is a
   slice of the received buffer.
2. **Protobuf 3.21,** in `experiments/protobuf_encoding` at commit 310580e. The program uses structs with strong id types, so each message
   also needs a schema and two conversion functions, and the timings include them.

```sh
protoc -Iexperiments/protobuf_encoding --cpp_out=build messages.proto
clang++-19 -std=c++20 -O2 -DNDEBUG -Isrc -Ibuild experiments/protobuf_encoding/compare_encodings.cpp \
  build/messages.pb.cc build/release/libwintrail_common.a -lprotobuf -lfmt -lspdlog -ljemalloc -o build/compare_encodings
```

Each cell is ours / protobuf: the median of three runs on a shared AMD EPYC virtual machine. Runs differed by up to a
factor of two, but only the decoding of one part changed its winner.

| Message | Bytes | Encode | Decode |
|---|---|---|---|
| 8 KB piece | 8,047 / 8,035 | 315 / 720 ns | 73 / 255 ns |
| 1 MB piece | 1,000,048 / 1,000,036 | 23 / 80 µs | 0.07 / 25 µs |
| Reply to a piece | 8 / 4 | 35 / 58 ns | 13 / 30 ns |
| One `LoggedPart`, as in a log entry | 84 / 72 | 227 / 149 ns | 109 / 91 ns |
| 5,000 parts, as in a checkpoint | 399,968 / 360,000 | 479 / 222 µs | 586 / 429 µs |

## Decision

We keep `common/encoding.h`, but speed is the smaller reason. It saves 0.6 µs per piece, or 0.025 cores at the floor
load, where the transport costs 15 to 60 µs. It wins on pieces because it copies the rows once, where protobuf copies
them three times. On metadata protobuf is up to twice as fast and 10 to 14% smaller, since it stores hashes and timestamps
at a fixed width and we store them as varints of 9 or 10 bytes. Those messages are too rare for that to matter.

The larger reasons are that each message is declared once, with its strong types, and that decoding a 128 MiB piece
neither stalls the event loop nor doubles its memory. The cost is a parser of our own to test, and fields that are
identified by position: they can be appended, but never removed or reordered.
