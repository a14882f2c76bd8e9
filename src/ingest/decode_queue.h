// Decides on which thread a request is decoded. For the event loop thread.
#pragma once

#include <functional>

#include "common/fair_budget.h"

#include "ingest/batch_decoder.h"
#include "runtime/async.h"

namespace wintrail {

using BatchDecoder = std::function<decltype(decode_batch)>;

class DecodeQueue {
 public:
  DecodeQueue(Runtime& runtime, BatchDecoder decode, uint64_t max_request_bytes);

  // `byte_count` is the declared size of the decompressed body. `reservation` is held while a worker has the body.
  Task<Result<DecodedBatch>> decode_request(InsertRequest request, ShardRouter router, uint64_t flow_hash,
                                            uint64_t byte_count, FairBudget::Reservation reservation);

 private:
  // Outlives a cancelled request, so that its body stays charged.
  Task<> decode_on_worker(std::function<DecodedBatch(uint64_t max_bytes)> decode, uint64_t flow_hash, bool is_small,
                          FairBudget::Reservation reservation, Future<Result<DecodedBatch>> result);

  Runtime& runtime_;
  BatchDecoder decode_;
  uint64_t max_request_bytes_;
  Semaphore large_body_permits_;
  TaskScope tasks_;
};

}  // namespace wintrail
