#include "ingest/decode_queue.h"

namespace wintrail {
namespace {

// Up to this size, decoding holds the event loop for about 0.2 ms, and finds the body still in this core's cache. A
// worker would add two wake-ups and the cache misses. See journal/ingest-roofline.md.
constexpr uint64_t kMaxInlineBytes = 256 << 10;
// Decoding this much costs less than handing it to a worker.
constexpr uint64_t kAlwaysInlineBytes = 16 << 10;
// Every core may decode a body of up to this size. Larger ones need a permit, which bounds their memory.
constexpr uint64_t kMaxSmallBodyBytes = 4 << 20;
constexpr size_t kMaxLargeDecodeCount = 4;

bool is_too_large(const Result<DecodedBatch>& batch) {
  return !batch && batch.get_error().code == ErrorCode::kTooLarge;
}

}  // namespace

DecodeQueue::DecodeQueue(Runtime& runtime, BatchDecoder decode, uint64_t max_request_bytes)
    : runtime_(runtime),
      decode_(std::move(decode)),
      max_request_bytes_(max_request_bytes),
      large_body_permits_(runtime, kMaxLargeDecodeCount) {}

// A body may be larger than it declares, so each stage has its own limit and passes the body on when it is exceeded.
Task<Result<DecodedBatch>> DecodeQueue::decode_request(InsertRequest request, ShardRouter router, uint64_t flow_hash,
                                                       uint64_t byte_count, FairBudget::Reservation reservation) {
  const int64_t arrival_time_ns = runtime_.get_unix_time_ns();
  if (byte_count <= kAlwaysInlineBytes || (byte_count <= kMaxInlineBytes && runtime_.has_spare_time())) {
    const uint64_t max_bytes = std::min(max_request_bytes_, 4 * kMaxInlineBytes);
    Result<DecodedBatch> batch = capture_failure([&] { return decode_(request, router, arrival_time_ns, max_bytes); });
    if (!is_too_large(batch)) co_return batch;
  }
  const auto decode = [decode = decode_, request = std::make_shared<InsertRequest>(std::move(request)), router,
                       arrival_time_ns](uint64_t max_bytes) {
    return decode(*request, router, arrival_time_ns, max_bytes);
  };
  const Future<Result<DecodedBatch>> result(runtime_);
  tasks_.spawn_task(
      decode_on_worker(decode, flow_hash, byte_count <= kMaxSmallBodyBytes, std::move(reservation), result));
  co_return *co_await result.wait_until(kNoDeadline);
}

Task<> DecodeQueue::decode_on_worker(std::function<DecodedBatch(uint64_t)> decode, uint64_t flow_hash, bool is_small,
                                     FairBudget::Reservation /*reservation*/, Future<Result<DecodedBatch>> result) {
  const auto run_decode = [&](uint64_t max_bytes) {
    return run_work(runtime_, {WorkClass::kDecode, flow_hash}, [decode, max_bytes] { return decode(max_bytes); });
  };
  if (is_small) {
    Result<DecodedBatch> batch = co_await run_decode(std::min(max_request_bytes_, kMaxSmallBodyBytes));
    if (!is_too_large(batch)) co_return result.set_value(std::move(batch));
  }
  const Semaphore::Permit permit = co_await large_body_permits_.acquire_permit();
  result.set_value(co_await run_decode(max_request_bytes_));
}

}  // namespace wintrail
