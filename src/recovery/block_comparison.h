// Compares two histories of a shard, where one has trimmed every entry that the other retains. Such a log is nearly
// always a prefix of the longer one, but only the blocks that are shown to be common may be deleted. Both sides are
// here.
#pragma once

#include "replica/parts/part_set.h"

namespace wintrail {

struct ShardCore;

struct BlockDigests {
  // A block is absent if its batch keys have expired, or if it has no row.
  std::map<BlockNumber, uint64_t> values;
  bool has_deleted_rows = false;
};

struct CompareBlockRequest {
  static constexpr MessageType kType = MessageType::kCompareBlock;
  using Reply = BlockDigests;

  ShardId shard;
  // The history that the sender asks about.
  Epoch epoch;
  ChainPoint head;
  BlockRange blocks;
  // The digests cover the rows with timestamps in this inclusive range; without it, the insert time and the batch keys.
  std::optional<std::pair<int64_t, int64_t>> row_time_range_ns;
};

struct BlockMatches {
  // The blocks whose rows the kept history has, or has deleted.
  std::set<BlockNumber> common_blocks;
  // The histories are equal up to this block. 0 if the comparison does not show that.
  BlockNumber last_shared_block;
  // Some block differs, and no deletion explains that.
  bool is_forked = false;
};

class BlockComparison {
 public:
  explicit BlockComparison(ShardCore& core) : core_(core) {}

  // Like find_branch_point for this log. Without a shared chain point, the result is the last block that the two states
  // prove to be common.
  Task<std::optional<BranchPoint>> locate_branch(const LogChain& kept);
  // Compares `blocks` of an abandoned part with this log's. Fails unless this replica or a peer holds those.
  Task<Result<BlockMatches>> compare_blocks(VisiblePart held, BlockRange blocks);
  // The blocks of `held` that were inserted with the same rows as this log's: by their insert time and batch keys, or
  // without those, up to `last_common_block`. Fails as compare_blocks does.
  Task<Result<std::set<BlockNumber>>> list_shared_blocks(VisiblePart held, BlockNumber last_common_block);
  Task<Result<BlockDigests>> serve_comparison(CompareBlockRequest request);

 private:
  struct Comparison {
    VisiblePart held;
    CompareBlockRequest request;
    ReplicaSet nodes;
    Duration timeout{};
  };

  Comparison make_comparison(VisiblePart held, BlockRange blocks) const;
  Task<Result<BlockMatches>> run_comparison(Comparison comparison);
  // Yields the digests of `comparison.held`, and those of the first node that has any.
  Task<Result<std::pair<BlockDigests, BlockDigests>>> read_digests(Comparison comparison);
  Task<Result<BlockDigests>> compute_digests(std::vector<VisiblePart> parts, CompareBlockRequest request);

  ShardCore& core_;
};

}  // namespace wintrail
