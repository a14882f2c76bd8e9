// The two rounds that need two of a shard's three replicas: staging a part before its entry is appended, and confirming
// entry and part before an insert is acknowledged. Both sides of each round are here.
#pragma once

#include <memory>

#include "replica/parts/part_fetcher.h"

namespace wintrail {

// A part on its way into the log.
struct Proposal {
  LoggedPart part;
  // The file of an inserted part. A merge result must already be in the PartSet.
  SharedBytes bytes;
  // Set by stage_part: the conditions under which the part may be appended.
  Position last_position;
  ReplicaSet replicas;
  uint64_t generation = 0;
  // The later wall-clock time of this replica and a peer, minus the monotonic time.
  int64_t clock_offset_ns = 0;
  // Its push must not delay those of inserts.
  bool is_bulk = false;
  // For the entry of an inserted part.
  ReceivedByTenant received;
  // Set by stage_part: the most bytes of a merge result that a peer has had.
  uint64_t obtained_byte_count = 0;

  // Taken at the append, so that no block is older than the append of the one before it, which retention relies on.
  int64_t get_insert_time_ns(TimePoint now) const { return clock_offset_ns + now.time_since_epoch().count(); }
};

class Quorum {
 public:
  Quorum(ShardCore& core, PartFetcher& fetcher) : core_(core), fetcher_(fetcher) {}

  // Succeeds once two replicas have fsynced the part. The third goes on in the background.
  Task<Status> stage_part(Proposal& proposal, TimePoint deadline);
  // Fsyncs the part on this replica alone, which keeps it up to proposal.last_position.
  Task<Status> stage_locally(Proposal proposal);
  // True if the part may be appended after the current head.
  bool is_staged(const Proposal& proposal) const;
  // Succeeds once two current replicas have fsynced the log up to the current head, and parts that cover `blocks`.
  Task<Status> confirm_blocks(BlockRange blocks, TimePoint deadline);
  // Appends an entry that needs no staged part, unless the log no longer contains `head`. Yields true if it is known to
  // be appended.
  Task<bool> propose_entry(ChainPoint head, LogEntry entry);
  // Sends the newest entries to the peers in the background.
  void announce_entries();

  Task<Result<StagePartReply>> serve_stage(NodeId sender, StagePartRequest request);
  Task<Result<LogExchange>> serve_confirm(NodeId sender, ConfirmRequest request);

 private:
  // The answers of one round, which outlives its caller if the third replica is slow.
  struct Round {
    explicit Round(Runtime& runtime) : answered(runtime) {}
    Signal answered;
    size_t pending_count = 0;
    ReplicaSet successful_nodes;
    std::string errors;
    ErrorCode error_code = ErrorCode::kNotEnoughReplicas;
    // Of the peers that have staged the part.
    std::map<NodeId, int64_t> clock_offsets_ns;
    std::vector<Position> last_positions;
    uint64_t obtained_byte_count = 0;
    bool is_finished = false;
  };

  void record_merge_demand(uint64_t inserted_byte_count);
  Task<> record_answer(std::shared_ptr<Round> round, NodeId node, Task<Status> answer);
  Task<Status> wait_for_two_answers(std::shared_ptr<Round> round, TimePoint deadline, std::string_view action);
  Task<Status> stage_on_peer(std::shared_ptr<Round> round, NodeId peer, Proposal proposal, TimePoint deadline);
  Task<int64_t> select_clock_offset(std::map<NodeId, int64_t> peer_offsets_ns);
  Task<> renew_bulk_stage(Proposal& proposal, std::vector<Position> last_positions);
  Task<Status> confirm_on_peer(std::shared_ptr<Round> round, NodeId peer, BlockRange blocks, TimePoint deadline);
  Task<Status> confirm_locally(ChainPoint point, BlockRange blocks, TimePoint deadline);
  Task<Status> admit_request(NodeId sender, LogExchange exchange);
  Task<bool> find_agreeing_voter();
  Task<> announce_to_peer(NodeId peer);

  ShardCore& core_;
  PartFetcher& fetcher_;
  std::map<NodeId, size_t> push_counts_;
  size_t staging_merge_count_ = 0;
  TaskScope tasks_;
};

}  // namespace wintrail
