// Turns a request into pieces: decompresses, decodes, routes and hashes it. For any thread; each keeps its own buffers.
#pragma once

#include "ingest/row_sink.h"

namespace wintrail {

struct DecodedBatch {
  // Of the tenant, the Idempotency-Key, the parameters and the decompressed body.
  BatchKey content_hash;
  // Another request with this hash is a retry, so the hash is the batch key. Otherwise the gateway draws a random one.
  bool identifies_retry = false;
  bool is_dated = false;             // Every line has its own date and time.
  std::vector<DecodedPiece> pieces;  // In group order. They depend only on the request and on the arrival time.
  DecodeReport report;
  uint64_t body_bytes = 0;                       // After decompression.
  std::vector<uint64_t> sampled_service_hashes;  // See kTrafficSampleBytes.
};

// Throws Failure(kBadRequest), or Failure(kTooLarge) if the decompressed body exceeds `max_body_bytes` or the rows
// exceed three times that. Changes the capacity of request.body.
DecodedBatch decode_batch(InsertRequest& request, const ShardRouter& router, int64_t arrival_time_ns,
                          uint64_t max_body_bytes);

}  // namespace wintrail
