// Compresses the payloads of frames between sites, where bytes are billed. See journal/traffic-between-sites.md.
#pragma once

#include "rpc/network.h"
#include "rpc/payload_codec.h"
#include "runtime/async.h"

namespace wintrail {

// True for rows on their way to a writer. Parts are compressed already, and other messages are small or urgent.
bool is_worth_compressing(MessageType type, size_t byte_count);

// Returns the codec, the size of `payload` (4 bytes) and its compressed form, or an empty range if that is no smaller.
SharedBytes compress_payload(const ByteSegments& payload, PayloadCodec codec);
// `payload` must be padded. Throws Failure with kCorrupt, or with kTooLarge if the result would exceed `max_bytes`.
SharedBytes decompress_payload(const SharedBytes& payload, size_t max_bytes);

// The same two, on a worker if the payload is large or the event loop is busy.
Task<SharedBytes> run_compression(Runtime& runtime, ByteSegments payload, PayloadCodec codec);
Task<Result<SharedBytes>> run_decompression(Runtime& runtime, SharedBytes payload, size_t max_bytes);

}  // namespace wintrail
