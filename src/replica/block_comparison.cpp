#include "replica/block_comparison.h"

#include <numeric>

#include "common/checksum.h"
#include "part/reader.h"
#include "part/service_alias.h"
#include "shard_state/deletion_fold.h"

namespace wintrail {
namespace {

constexpr Duration kComparisonTimeout = 5s;
constexpr uint64_t kCacheBytes = uint64_t{1} << 20;
// Keeps the search for any row of a block that a deletion has emptied within kComparisonTimeout.
constexpr size_t kMaxSearchedGranuleCount = 2000;
constexpr int kMaxInconclusiveBlockCount = 8;

// Returns the first row of `block` in `held`, or with `expected`, the first that equals it. Masked rows count.
// Alias rows do not, since they are equal in every block.
std::optional<RowSample> find_row(FileSystem& file_system, const VisiblePart& held, BlockNumber block,
                                  const std::optional<RowSample>& expected, size_t max_granule_count) {
  PartCache cache(kCacheBytes);
  const PartReader part(cache, held.part.id, held.make_input(file_system));
  GranuleFilter filter;
  if (expected) {
    filter.service = expected->service;
    filter.min_timestamp_ns = filter.max_timestamp_ns = expected->timestamp_ns;
  }
  GranuleReader reader;
  for (const GranuleMatch& match : part.find_granules(filter)) {
    if (max_granule_count-- == 0) break;
    reader.open_granule(part, match.granule);
    const auto block_indexes = reader.read_block_indexes();
    for (uint32_t index = 0; index < block_indexes.size(); ++index) {
      if (held.part.blocks.first + block_indexes[index] != block) continue;
      const Row row = reader.read_row(index);
      if (is_alias_key(row.service)) continue;
      RowSample sample{std::string(row.service), row.timestamp_ns, compute_checksum(row.message)};
      if (!expected || sample == *expected) return sample;
    }
  }
  return std::nullopt;
}

// Returns the last block up to `max_block` of which `cover` holds a row other than an alias row, or else 0.
BlockNumber find_last_filled_block(FileSystem& file_system, const std::vector<VisiblePart>& cover,
                                   BlockNumber max_block) {
  PartCache cache(kCacheBytes);
  BlockNumber last_block;
  for (auto held = cover.rbegin(); held != cover.rend() && last_block == BlockNumber(0); ++held) {
    const PartReader part(cache, held->part.id, held->make_input(file_system));
    GranuleReader reader;
    for (const GranuleMatch& match : part.find_granules({})) {
      if (last_block == max_block) break;
      reader.open_granule(part, match.granule);
      const auto block_indexes = reader.read_block_indexes();
      for (uint32_t index = 0; index < block_indexes.size(); ++index) {
        const BlockNumber block = held->part.blocks.first + block_indexes[index];
        if (block > last_block && block <= max_block && !is_alias_key(reader.read_row(index).service))
          last_block = block;
      }
    }
  }
  return last_block;
}

}  // namespace

Task<Result<std::optional<BranchPoint>>> BlockComparison::locate_branch(const LogChain& kept) {
  const std::optional<BranchPoint> point = find_branch_point(log_.get_chain(), kept);
  const BlockRange blocks = log_.get_state().blocks;
  const auto cover = parts_.find_cover({blocks.first, point ? point->last_block : blocks.last});
  if (cover.empty() || log_.get_chain().find_shared_point(kept)) co_return point;
  const BlockNumber last_block = std::min(cover.back().part.blocks.last, point ? point->last_block : blocks.last);
  // The first probe is at `last_block`, and for a prefix it is the only one.
  BlockNumber common_block = blocks.first - 1;
  BlockNumber differing_block = last_block + 1;
  for (BlockNumber block = last_block; common_block + 1 < differing_block;
       block = BlockNumber(std::midpoint(common_block.value, differing_block.value))) {
    const auto is_common = co_await may_be_common(kept, block);
    if (!is_common) co_return is_common.get_error();
    (*is_common ? common_block : differing_block) = block;
  }
  if (common_block == last_block) co_return find_branch_point(log_.get_chain(), kept);
  co_return std::optional(BranchPoint{common_block, log_.get_state().routing.fences});
}

// A fork before `block` also shows in the blocks just before it. Those that are empty here have nothing to recover.
Task<Result<bool>> BlockComparison::may_be_common(const LogChain& kept, BlockNumber block) {
  for (int count = 0; count < kMaxInconclusiveBlockCount; ++count, block = block - 1) {
    const auto filled_block =
        co_await run_work(context_.runtime, WorkClass::kTransfer,
                          std::bind_front(find_last_filled_block, std::ref(context_.file_system),
                                          parts_.find_cover({log_.get_state().blocks.first, block}), block));
    if (filled_block) block = *filled_block;
    const auto is_common = co_await compare_block(kept, block);
    if (!is_common) co_return is_common.get_error();
    if (is_common->has_value()) co_return **is_common;
  }
  co_return true;
}

Task<Result<std::optional<bool>>> BlockComparison::compare_block(const LogChain& kept, BlockNumber block) {
  const ShardState& state = kept.get_state();
  if (block > state.blocks.last) co_return std::optional(false);
  if (block < state.blocks.first) co_return std::optional(true);
  const auto cover = parts_.find_cover({block, block});
  if (cover.empty()) co_return std::optional<bool>();
  const auto row = co_await search_part(cover.front(), block, std::nullopt);
  if (!row || !*row) co_return std::optional<bool>();
  const CompareBlockRequest request{log_.get_shard(), kept.get_epoch(), state.head, block, **row};
  Result<std::optional<bool>> result =
      make_error(ErrorCode::kNotEnoughReplicas, "no replica of shard {} compared block {}", request.shard, block);
  for (const NodeId node : state.replicas) {
    if (node == context_.node) continue;
    const auto reply = co_await call_node(context_.network, node, request, {.timeout = kComparisonTimeout});
    if (reply && (reply->has_row || !reply->has_omitted_rows)) co_return std::optional(reply->has_row);
    if (reply && !reply->other_row) co_return std::optional<bool>();
    if (reply) {
      const auto own_row = co_await search_part(cover.front(), block, reply->other_row);
      co_return own_row ? std::optional(own_row->has_value()) : std::nullopt;
    }
    // A peer that lacks the block, or runs an earlier release, must not keep this replica from rebuilding.
    const ErrorCode code = reply.get_error().code;
    if (code == ErrorCode::kNotFound || code == ErrorCode::kUnsupported) result = std::optional(true);
  }
  co_return result;
}

Task<Result<CompareBlockReply>> BlockComparison::serve_comparison(CompareBlockRequest request) {
  const ChainRelation relation = log_.get_chain().relate_point(request.head);
  const auto cover = parts_.find_cover({request.block, request.block});
  if (log_.get_epoch() != request.epoch || relation == ChainRelation::kForked || relation == ChainRelation::kAhead ||
      cover.empty()) {
    co_return make_error(ErrorCode::kNotFound, "node {} does not hold block {} of epoch {} of shard {}", context_.node,
                         request.block, request.epoch, request.shard);
  }
  const VisiblePart& held = cover.front();
  // An outdated file may hold rows that the sender has already omitted.
  const bool may_send_row = !is_outdated(log_.get_state(), held.part);
  auto row = co_await search_part(held, request.block, request.row);
  CompareBlockReply reply{row && row->has_value(), held.part.omitted_row_count > 0};
  if (row && !reply.has_row && reply.has_omitted_rows && may_send_row) {
    row = co_await search_part(held, request.block, std::nullopt, kMaxSearchedGranuleCount);
    if (row) reply.other_row = *row;
  }
  if (!row) co_return make_error(ErrorCode::kNotFound, "{}", row.get_error().message);
  co_return reply;
}

Task<Result<std::optional<RowSample>>> BlockComparison::search_part(VisiblePart held, BlockNumber block,
                                                                    std::optional<RowSample> expected,
                                                                    size_t max_granule_count) {
  return run_work(context_.runtime, WorkClass::kTransfer,
                  std::bind_front(find_row, std::ref(context_.file_system), std::move(held), block, std::move(expected),
                                  max_granule_count));
}

}  // namespace wintrail
