#include "replica/parts/chunk_reader.h"

#include <algorithm>

namespace wintrail {
namespace {

// The progress deadline: a chunk takes a fraction of a second at the sender's budget.
constexpr Duration kChunkTimeout = 4s;
// With chunks of 1 MiB, this is 250 MB/s at a round trip of 30 ms.
constexpr size_t kMaxWindow = 8;
// A slower chunk has waited for a link, a disk or the send budget, and further requests would only wait too.
constexpr Duration kMaxReadAheadLatency = 200ms;

}  // namespace

Task<ChunkReader::Chunk> ChunkReader::read_chunk(uint64_t offset, bool may_read_ahead) {
  if (!pending_chunks_.empty() && pending_chunks_.front().offset != offset) pending_chunks_.clear();
  if (pending_chunks_.empty()) start_request(offset);
  // Catch-up takes no permits, which bound the memory.
  if (!may_read_ahead || request_.purpose == TransferPurpose::kCatchUp) window_ = 1;
  while (pending_chunks_.size() < window_ &&
         pending_chunks_.back().offset + chunk_bytes_ < request_.part.summary.byte_count) {
    start_request(pending_chunks_.back().offset + chunk_bytes_);
  }
  PendingChunk& pending = pending_chunks_.front();
  co_await pending.arrived.wait_until(kNoDeadline);
  Chunk chunk = std::move(*pending.chunk);
  chunk_bytes_ = chunk.reply ? chunk.reply->bytes.size() : 0;
  window_ = chunk_bytes_ > 0 && pending.latency < kMaxReadAheadLatency ? std::min(window_ + 1, kMaxWindow) : 1;
  pending_chunks_.pop_front();
  co_return chunk;
}

void ChunkReader::start_request(uint64_t offset) {
  PendingChunk& pending = pending_chunks_.emplace_back(core_.context.runtime, offset);
  pending.task.spawn_task(request_chunk(pending));
}

// Permits are granted in order, so a chunk never waits for the permit of a later one.
Task<> ChunkReader::request_chunk(PendingChunk& pending) {
  NodeContext& context = core_.context;
  const bool is_bulk = request_.purpose != TransferPurpose::kCatchUp;
  Chunk& chunk = pending.chunk.emplace(make_error(ErrorCode::kCancelled, "the part is no longer needed"));
  if (is_bulk)
    chunk.permit =
        co_await (request_.is_staging ? context.staging_chunk_permits : context.chunk_permits).acquire_permit();
  if (is_needed_()) {
    FetchPartRequest request = request_;
    request.log = core_.log.make_request_exchange(source_);
    request.offset = pending.offset;
    const TimePoint send_time = context.get_time();
    chunk.reply = co_await call_node(context.network, source_, request, {.timeout = kChunkTimeout, .is_bulk = is_bulk});
    pending.latency = context.get_time() - send_time;
  }
  pending.arrived.set_value({});
}

}  // namespace wintrail
