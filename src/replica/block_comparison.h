// Compares two histories of a shard by their rows, where one has trimmed every entry that the other retains. Such a log
// is nearly always a prefix of the longer one, but its files may be deleted only if it is. Both sides are here.
#pragma once

#include "replica/part_set.h"

namespace wintrail {

// Identifies a row within its block.
struct RowSample {
  std::string service;
  int64_t timestamp_ns = 0;
  uint64_t message_checksum = 0;

  bool operator==(const RowSample&) const = default;
};

struct CompareBlockReply {
  bool has_row = false;
  // If not: a deletion may have removed it. `other_row` is then one that the block still has, if the search found any.
  bool has_omitted_rows = false;
  std::optional<RowSample> other_row;
};

struct CompareBlockRequest {
  static constexpr MessageType kType = MessageType::kCompareBlock;
  using Reply = CompareBlockReply;

  ShardId shard;
  // The history that the sender asks about.
  Epoch epoch;
  ChainPoint head;
  BlockNumber block;
  RowSample row;
};

class BlockComparison {
 public:
  BlockComparison(NodeContext& context, ShardLog& log, PartSet& parts) : context_(context), log_(log), parts_(parts) {}

  // Like find_branch_point for this log, but without a shared chain point it also compares the last block that passes
  // for a common one with the copy of the replicas of `kept`. Fails if none of them answers.
  Task<Result<std::optional<BranchPoint>>> locate_branch(const LogChain& kept);
  Task<Result<CompareBlockReply>> serve_comparison(CompareBlockRequest request);

 private:
  Task<Result<bool>> may_be_common(const LogChain& kept, BlockNumber block);
  // Yields whether both histories have the same `block`, or std::nullopt if their rows do not show it.
  Task<Result<std::optional<bool>>> compare_block(const LogChain& kept, BlockNumber block);
  Task<Result<std::optional<RowSample>>> search_part(VisiblePart held, BlockNumber block,
                                                     std::optional<RowSample> expected,
                                                     size_t max_granule_count = SIZE_MAX);

  NodeContext& context_;
  ShardLog& log_;
  PartSet& parts_;
};

}  // namespace wintrail
