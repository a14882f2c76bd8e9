// Reads one part from one peer, in order. It requests the next chunks early, so that the round trip and the two disks
// do not limit a transfer to one chunk at a time.
#pragma once

#include <functional>
#include <list>
#include <optional>

#include "replica/parts/part_messages.h"
#include "replica/shard_core.h"

namespace wintrail {

class ChunkReader {
 public:
  struct Chunk {
    Result<FetchPartReply> reply;
    // Of the node's chunks in flight.
    Semaphore::Permit permit;
  };

  // The reader sets the log and the offset of `request`. It sends nothing once `is_needed` returns false.
  ChunkReader(ShardCore& core, NodeId source, FetchPartRequest request, std::function<bool()> is_needed)
      : core_(core), source_(source), request_(std::move(request)), is_needed_(std::move(is_needed)) {}

  // A caller that sleeps between chunks must not set `may_read_ahead`, because each chunk holds a permit.
  Task<Chunk> read_chunk(uint64_t offset, bool may_read_ahead);

 private:
  struct PendingChunk {
    PendingChunk(Runtime& runtime, uint64_t chunk_offset) : offset(chunk_offset), arrived(runtime) {}

    uint64_t offset;
    Future<Ok> arrived;
    std::optional<Chunk> chunk;
    Duration latency{};
    TaskScope task;
  };

  void start_request(uint64_t offset);
  Task<> request_chunk(PendingChunk& pending);

  ShardCore& core_;
  NodeId source_;
  FetchPartRequest request_;
  std::function<bool()> is_needed_;
  // The source chooses it, so it is 0 before the first reply.
  uint64_t chunk_bytes_ = 0;
  size_t window_ = 1;
  std::list<PendingChunk> pending_chunks_;
};

}  // namespace wintrail
