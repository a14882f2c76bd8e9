// Collects the pieces for each shard into one row batch, and those for each node into few messages. For the event loop
// thread.
//
// A piece would wait for its writer's seal anyway, so it waits here for a flush time of the SealSchedule. Messages
// therefore grow with bytes and nodes, not with batches or shards. See journal/node-messages.md and shard-batches.md.
#pragma once

#include <absl/container/flat_hash_map.h>
#include <absl/container/node_hash_map.h>

#include "ingest/writer_client.h"

namespace wintrail {

class PieceOutbox {
 public:
  struct Destination {
    NodeId writer;
    TimePoint deadline;
    bool is_resent = false;
    uint64_t tenant_hash = 0;
  };

  PieceOutbox(NodeEnvironment environment, Duration part_interval, Duration deduplication_time,
              RequestOutcomes& outcomes);
  PieceOutbox(const PieceOutbox&) = delete;
  PieceOutbox& operator=(const PieceOutbox&) = delete;
  ~PieceOutbox();

  // Sends the piece of `batch` that `attempt` names. Outcomes, also of other pieces, may be reported before this
  // returns.
  void send_piece(const OutgoingBatch& batch, const Destination& destination, PieceAttempt attempt, TimePoint now);
  // Call this a few pieces before one of `shard`. What it appends to has left the cache since the last request.
  void prefetch_shard(ShardId shard) const {
    if (shard.value >= shard_traffic_.size()) return;
    for (const void* address : shard_traffic_[shard.value].next_addresses) __builtin_prefetch(address, 1);
  }
  const WriterClient& get_client() const { return client_; }

 private:
  // The pieces with equal keys share a message: the writer, the transfer mode, and their tenant and service. A piece
  // within the guaranteed rate must not share an offer with one that waits for the link, and may be refused.
  using MessageKey = std::tuple<NodeId, TransferMode, uint64_t, uint64_t>;
  struct HeldMessage {
    MessageKey key;
    PieceMessage message;
    uint64_t row_bytes = 0;
    TimePoint flush_time = kNoDeadline;
    std::optional<TimerId> flush_timer;
  };

  struct ShardTraffic {
    TimePoint last_piece_time;
    TimePoint open_loop_end_time;
    // Where its last piece is held, or null. The next one usually joins it.
    HeldMessage* message = nullptr;
    uint32_t batch_index = 0;
    uint32_t flushed_piece_count = 0;  // In its last batch.
    // Those that the next piece will probably write. They may dangle.
    std::array<const void*, 6> next_addresses{};
  };

  // Returns the batch of `held` that the piece joins or starts.
  PendingBatch& select_batch(HeldMessage& held, ShardTraffic& traffic, const OutgoingBatch& batch,
                             const OutgoingPiece& piece, TimePoint now);
  bool is_piece_awaited(ShardTraffic& traffic, bool is_sender_waiting, TimePoint now);
  Duration select_flush_delay(const PieceMessage& message, bool is_sender_waiting);
  void flush_message(MessageKey key);

  NodeEnvironment environment_;
  Duration part_interval_;
  // The pieces of a batch share the age of the oldest, so an older one travels alone.
  Duration max_sharing_age_;
  absl::node_hash_map<MessageKey, HeldMessage> held_messages_;
  absl::flat_hash_map<NodeId, TimePoint> last_flush_times_;
  std::vector<ShardTraffic> shard_traffic_;  // Indexed by shard.
  WriterClient client_;
};

}  // namespace wintrail
