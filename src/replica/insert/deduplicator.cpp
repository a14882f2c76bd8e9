#include "replica/insert/deduplicator.h"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <limits>
#include <ranges>

#include "replica/tier/object_work.h"
#include "shard_state/lost_parts.h"

namespace wintrail {
namespace {

constexpr Duration kReadKeysTimeout = 3s;
// About 1 MB, so that no reply stalls an event loop or a connection.
constexpr uint64_t kPageKeyCount = 1 << 16;
// Bounds the work of a search, which each group of a returning machine's blocks repeats.
constexpr uint64_t kMaxSearchedKeyCount = 1 << 26;
// A longer range is a whole window or a long catch-up. A shorter one must not queue behind the transfers of parts.
constexpr uint64_t kMaxInteractiveBlockCount = 64;

struct KeyRead {
  VisiblePart part;
  BlockRange blocks;
};

// Returns the number of keys that it appended.
uint64_t append_part_keys(FileSystem& file_system, const KeyRead& read, const KeyWindow& window, uint64_t max_key_count,
                          std::vector<BlockKeys>& blocks) {
  const BlockNumber part_first = read.part.part.blocks.first;
  const BlockNumber min_block = std::max({read.blocks.first, window.min_block, part_first});
  const int64_t min_time_ns =
      read.blocks.first < window.min_block ? window.min_insert_time_ns : std::numeric_limits<int64_t>::max();
  const auto file = read.part.make_input(file_system);
  const KeyReadLimits limits{std::max(read.blocks.first, part_first).value - part_first.value, max_key_count};
  uint64_t key_count = 0;
  for (BlockKeys& block : read_batch_keys(*file, min_block.value - part_first.value, min_time_ns, limits)) {
    block.block_index += part_first.value;
    if (block.block_index > read.blocks.last.value) break;
    key_count += block.keys.size();
    blocks.push_back(std::move(block));
  }
  return key_count;
}

// Adds the reads of the blocks of `gaps` that a spare copy has, and returns the remaining gaps.
std::vector<BlockRange> add_spare_reads(const ShardCore& core, std::vector<BlockRange> gaps,
                                        std::vector<KeyRead>& reads) {
  // The first loss of one of its blocks makes a spare copy an abandoned part.
  std::vector<AbandonedPart> copies = core.log.get_branches().get_spare_copies();
  std::ranges::copy(core.log.get_branches().get_abandoned_parts(), std::back_inserter(copies));
  for (const AbandonedPart& copy : copies) {
    const auto file = core.parts.find_file(copy.part.id);
    if (!file) continue;
    for (const BlockRange gap : std::exchange(gaps, {})) {
      const BlockRange blocks{std::max(gap.first, copy.part.blocks.first), std::min(gap.last, copy.last_common_block)};
      if (blocks.empty()) {
        gaps.push_back(gap);
        continue;
      }
      reads.push_back({{copy.part, file}, blocks});
      if (gap.first < blocks.first) gaps.push_back({gap.first, blocks.first - 1});
      if (blocks.last < gap.last) gaps.push_back({blocks.last + 1, gap.last});
    }
  }
  // A page ends at a block, so the reads must ascend.
  std::ranges::sort(reads, {},
                    [](const KeyRead& read) { return std::max(read.blocks.first, read.part.part.blocks.first); });
  return gaps;
}

BatchKey make_loss_key(const BatchKey& key) { return make_omission_key(key, "lost part"); }

// The expiry of a lost part's replacement moves its loss keys to `expired_keys`.
bool may_have_loss_keys(const ShardState& state) {
  return !state.expired_keys.empty() ||
         std::ranges::any_of(state.lost_parts, std::bind_front(may_have_deleted_lines, std::cref(state)));
}

}  // namespace

bool Deduplicator::is_complete() const {
  return index_ && index_->generation == core_.log.get_generation() &&
         index_->last_block == core_.log.get_state().blocks.last;
}

Task<Status> Deduplicator::complete_index() {
  if (is_complete()) co_return Ok{};
  const auto lock = co_await loading_lock_.acquire_permit();
  is_loading_ = true;
  const absl::Cleanup end_loading = [this] { is_loading_ = false; };
  while (!is_complete()) {
    if (const Status status = co_await read_peer_clock(); !status) co_return status;
    if (!index_ || index_->generation != core_.log.get_generation()) {
      archive_.remove_all_keys();
      index_ = std::make_shared<Index>(core_.log.get_generation());
    }
    const auto index = index_;
    const BlockRange range{index->last_block + 1, core_.log.get_state().blocks.last};
    const KeyWindow window = get_window();
    auto page = co_await collect_keys(list_window_ranges(range, window), window);
    if (!page) co_return page.get_error();
    std::ranges::sort(page->blocks, {}, &BlockKeys::block_index);
    BlockNumber skipped_block = page->last_block.value_or(range.last);
    for (const BlockKeys& block : page->blocks | std::views::reverse) {
      if (block.block_index == skipped_block.value) skipped_block = skipped_block - 1;
    }
    if (skipped_block >= range.first) index->last_skipped_block = skipped_block;
    // Compacting millions of keys would stall the event loop. Nothing else touches the index meanwhile.
    (void)co_await run_work(core_.context.runtime, WorkClass::kSeal, [index, blocks = std::move(page->blocks)] {
      for (const BlockKeys& block : blocks) {
        index->keys.add_keys(BlockNumber(block.block_index), block.keys);
        index->insert_times.emplace_back(block.block_index, block.insert_time_ns);
      }
      index->keys.compact_tables();
    });
    index->last_block = page->last_block.value_or(range.last);
    if (index == index_) expire_keys();
  }
  co_return Ok{};
}

Task<Status> Deduplicator::search_archive(std::vector<BatchKey> keys, ArchivedKeys& archived) {
  const std::weak_ptr<Index> index = index_;
  if (may_have_loss_keys(core_.log.get_state())) {
    for (const BatchKey& key : std::vector(keys)) keys.push_back(make_loss_key(key));
  }
  const Status status = co_await archive_.search_keys(std::move(keys), archived);
  if (status) co_return status;
  // The parts have every key too.
  if (index.lock() == index_) reset_index();
  co_return make_error(ErrorCode::kReplicaStarting, "node {} must load the batch keys of shard {} again: {}",
                       core_.context.node, core_.shard, status.get_error().message);
}

std::optional<BlockNumber> Deduplicator::find_indexed_block(const BatchKey& key, const ArchivedKeys& archived) const {
  const ShardState& state = core_.log.get_state();
  std::optional<BlockNumber> block = index_->keys.find_block(key);
  if (!block) block = archive_.find_block(key, archived);
  if (const auto renewed = state.renewed_keys.find(key); !block && renewed != state.renewed_keys.end())
    block = renewed->second.block;
  return block;
}

std::optional<BlockNumber> Deduplicator::find_block(const BatchKey& key, const ArchivedKeys& archived) const {
  const ShardState& state = core_.log.get_state();
  const std::optional<BlockNumber> block = find_indexed_block(key, archived);
  // The rows of a lost block are gone before their time, so a retry must store them again.
  if (block && find_lost_part(state, *block) == nullptr) return block;
  const auto expired = state.expired_keys.find(key);
  return expired == state.expired_keys.end() ? std::nullopt : std::optional(expired->second.block);
}

Status Deduplicator::check_lost_batch(const BatchKey& key, const ArchivedKeys& archived) const {
  const ShardState& state = core_.log.get_state();
  if (!may_have_loss_keys(state)) return Ok{};
  // An index from before the replacement has the batch key itself.
  const std::optional<BlockNumber> block = find_indexed_block(key, archived);
  const LoggedPart* const lost = block ? find_lost_part(state, *block) : nullptr;
  const BatchKey loss_key = make_loss_key(key);
  if ((lost == nullptr || !may_have_deleted_lines(state, *lost)) && !find_indexed_block(loss_key, archived) &&
      !state.expired_keys.contains(loss_key)) {
    return Ok{};
  }
  return Error{ErrorCode::kRetryIncomplete,
               fmt::format("shard {} stored this batch in a part that was given up, and a deletion may have removed "
                           "some of its lines; under a new Idempotency-Key, every line is stored again",
                           core_.shard),
               /*is_outcome_unknown=*/true};
}

BlockNumber Deduplicator::get_first_known_block() const {
  BlockNumber block = get_first_indexed_block();
  for (const auto& [key, expired] : core_.log.get_state().expired_keys) block = std::min(block, expired.block);
  for (const auto& [key, renewed] : core_.log.get_state().renewed_keys) block = std::min(block, renewed.block);
  return block;
}

KeyFilter Deduplicator::build_filter(size_t max_key_count) const {
  if (!archive_.empty() || may_have_loss_keys(core_.log.get_state())) return {};
  KeyFilter filter = index_->keys.build_filter(max_key_count);
  if (filter.bits.empty()) return filter;
  for (const auto& [key, renewed] : core_.log.get_state().renewed_keys) filter.add_key(key);
  return filter;
}

BlockNumber Deduplicator::get_first_indexed_block() const {
  const auto& times = index_->insert_times;
  return times.empty() ? index_->last_block + 1 : times.front().first;
}

int64_t Deduplicator::get_insert_time_ns(BlockNumber block) const {
  const auto entry = std::ranges::lower_bound(index_->insert_times, std::pair(block, INT64_MIN));
  return entry != index_->insert_times.end() && entry->first == block ? entry->second : 0;
}

bool Deduplicator::covers_blocks_after(BlockNumber block) const {
  // The replacement of a lost part has no batch key to index.
  while (const LoggedPart* const lost = find_lost_part(core_.log.get_state(), block + 1)) block = lost->blocks.last;
  return std::max(core_.log.get_state().blocks.first, get_first_indexed_block()) <= block + 1;
}

BlockNumber Deduplicator::get_last_unindexed_block() const {
  return std::max(get_first_indexed_block() - 1, index_->last_skipped_block);
}

bool Deduplicator::has_keys_after(EpochBlock block) const {
  return (block.epoch == core_.log.get_epoch() ? block.number : BlockNumber(0)) >= get_last_unindexed_block();
}

bool Deduplicator::is_index_readable() const {
  return index_ && !is_loading_ && index_->generation == core_.log.get_generation();
}

bool Deduplicator::is_recent_block(EpochBlock block) const {
  const ShardState& state = core_.log.get_state();
  const ReplicaOptions& options = core_.context.options;
  const BlockNumber next_block = (block.epoch == core_.log.get_epoch() ? block.number : BlockNumber(0)) + 1;
  if (is_index_readable() ? !has_keys_after(block) : next_block < state.blocks.first) return false;
  const Duration max_age = (get_assumed_retry_age(options.deduplication_time) + options.deduplication_time) / 2;
  if (next_block + (options.deduplication_blocks / 2) > state.blocks.last ||
      next_block > core_.log.find_aged_sample(max_age).last_block)
    return true;
  const int64_t insert_time_ns = is_index_readable()
                                     ? get_insert_time_ns(next_block)
                                     : find_target_parts(state, {next_block, next_block}).front().min_insert_time_ns;
  return insert_time_ns > core_.log.get_time_bounds().min_time_ns - max_age.count();
}

EpochBlock Deduplicator::select_preceding_block() const {
  if (!is_index_readable()) return {};
  const Duration age = get_assumed_retry_age(core_.context.options.deduplication_time);
  return {core_.log.get_epoch(), std::max(core_.log.find_aged_sample(age).last_block, get_last_unindexed_block())};
}

bool Deduplicator::has_dropped_keys() const {
  const BlockNumber aged_block = core_.log.find_aged_sample(core_.context.options.deduplication_time).last_block;
  return is_index_readable() &&
         std::max(get_first_indexed_block(), aged_block + 1) < core_.log.get_state().blocks.first;
}

Status Deduplicator::check_retry_age(Duration retry_age, BlockNumber last_block) const {
  const Duration window = core_.context.options.deduplication_time;
  if (is_age_in_window(retry_age, window)) return Ok{};
  const Duration max_age = retry_age + get_retry_age_margin(window);
  const ShardState& state = core_.log.get_state();
  const BlockNumber last_unindexed_block = get_last_unindexed_block();
  // No block whose keys are forgotten was inserted later.
  int64_t forgotten_time_ns = state.dropped_insert_time_ns;
  for (const LoggedPart& part :
       find_target_parts(state, {state.blocks.first, std::min(last_block, last_unindexed_block)}))
    forgotten_time_ns = std::max(forgotten_time_ns, part.max_insert_time_ns);
  // A merged part also has later blocks. A recovered block is older than its predecessors.
  if (const int64_t time_ns = get_insert_time_ns(std::max(last_unindexed_block, state.last_recovered_block) + 1);
      time_ns != 0)
    forgotten_time_ns = std::min(forgotten_time_ns, time_ns);
  if (forgotten_time_ns == 0 || max_age <= Duration(core_.log.get_time_bounds().min_time_ns - forgotten_time_ns))
    return Ok{};
  return Error{ErrorCode::kRetryTooOld,
               fmt::format("shard {} cannot tell whether an attempt of {} s ago stored this batch; without that retry "
                           "age, the batch is stored, perhaps twice",
                           core_.shard, retry_age / 1s),
               /*is_outcome_unknown=*/true};
}

void Deduplicator::add_own_block(BlockNumber block, int64_t insert_time_ns, std::span<const BatchKey> keys) {
  if (is_loading_ || !index_ || index_->generation != core_.log.get_generation() || index_->last_block + 1 != block) {
    return;
  }
  index_->keys.add_keys(block, keys);
  index_->keys.compact_tables();
  // One fast clock can set `insert_time_ns`, and expire_keys stops at the first block that has not expired.
  index_->insert_times.emplace_back(block, std::min(insert_time_ns, core_.log.get_time_bounds().max_time_ns));
  index_->last_block = block;
  expire_keys();
}

Task<Result<std::map<BatchKey, BlockNumber>>> Deduplicator::search_stored_keys(BlockRange range,
                                                                               std::set<BatchKey> keys) {
  const ShardState& state = core_.log.get_state();
  const uint64_t generation = core_.log.get_generation();
  std::map<BatchKey, BlockNumber> found_blocks;
  for (uint64_t page_count = 0; !range.empty(); ++page_count) {
    if (page_count * kPageKeyCount >= kMaxSearchedKeyCount)
      co_return make_error(ErrorCode::kNotFound, "the blocks have over {} batch keys", kMaxSearchedKeyCount);
    const auto page = co_await collect_keys(std::vector(1, range), {BlockNumber(0), INT64_MIN});
    if (!page) co_return page.get_error();
    if (generation != core_.log.get_generation()) co_return make_error(ErrorCode::kReplicaLost, "the log was replaced");
    std::set<BlockNumber> read_blocks;
    for (const BlockKeys& block_keys : page->blocks) {
      const BlockNumber block(block_keys.block_index);
      read_blocks.insert(block);
      for (const BatchKey& key : block_keys.keys) {
        if (keys.contains(key) && find_lost_part(state, block) == nullptr) found_blocks[key] = block;
      }
    }
    for (; range.first <= page->last_block.value_or(range.last); range.first = range.first + 1) {
      if (!read_blocks.contains(range.first) && find_lost_part(state, range.first) == nullptr)
        co_return make_error(ErrorCode::kNotFound, "the batch keys of block {} have expired", range.first);
    }
  }
  co_return found_blocks;
}

Task<Result<HeldKeys>> Deduplicator::read_recent_keys(BlockRange range, int64_t min_insert_time_ns) {
  return collect_keys(std::vector(1, range), {range.last + 1, min_insert_time_ns});
}

Task<Result<std::vector<BlockKeys>>> Deduplicator::read_loss_keys(LoggedPart lost) {
  std::vector<BlockKeys> blocks;
  if (!may_have_deleted_lines(core_.log.get_state(), lost)) co_return blocks;
  const int64_t min_insert_time_ns = get_window().min_insert_time_ns;
  for (BlockRange range = lost.blocks; !range.empty() && lost.max_insert_time_ns >= min_insert_time_ns;) {
    auto page =
        co_await collect_keys(std::vector(1, range), {range.last + 1, min_insert_time_ns}, /*reads_spare_copies=*/true);
    if (!page && get_remaining_key_time(lost) > 0s) co_return page.get_error();
    if (!page) break;
    for (BlockKeys& block : page->blocks) {
      // The blocks of an earlier loss have loss keys already.
      if (find_lost_part(core_.log.get_state(), BlockNumber(block.block_index)) == nullptr)
        std::ranges::transform(block.keys, block.keys.begin(), make_loss_key);
      block.block_index -= lost.blocks.first.value;
      blocks.push_back(std::move(block));
    }
    range.first = page->last_block.value_or(range.last) + 1;
  }
  std::ranges::sort(blocks, {}, &BlockKeys::block_index);
  co_return blocks;
}

Duration Deduplicator::get_remaining_key_time(const LoggedPart& part) const {
  return Duration(part.max_insert_time_ns - core_.log.get_time_bounds().min_time_ns) +
         core_.context.options.deduplication_time;
}

Task<Result<HeldKeys>> Deduplicator::serve_keys(NodeId sender, ReadKeysRequest request) {
  if (const Status status = co_await core_.follower.catch_up_with(sender, request.log); !status) {
    co_return status.get_error();
  }
  co_return co_await read_held_keys(std::move(request));
}

// Neither the window nor a new part's time may rest on this machine's clock alone.
Task<Status> Deduplicator::read_peer_clock() {
  for (const NodeId peer : core_.log.list_peers()) {
    if (!core_.log.knows_peer_clock()) (void)co_await core_.follower.sync_with_peer(peer);
  }
  if (core_.log.knows_peer_clock()) co_return Ok{};
  co_return make_error(ErrorCode::kNotEnoughReplicas, "shard {} reaches no peer", core_.shard);
}

KeyWindow Deduplicator::get_window() const {
  const ShardState& state = core_.log.get_state();
  const ReplicaOptions& options = core_.context.options;
  // Time counts from the newest part unless the clocks are earlier, so that neither an outage nor a jump ages keys out.
  int64_t time_ns = core_.log.get_time_bounds().min_time_ns;
  if (!state.parts.empty()) time_ns = std::min(time_ns, state.parts.back().max_insert_time_ns);
  // The wall clocks may be wrong, so a monotonic clock must have measured the time too.
  const BlockNumber aged_block = core_.log.find_aged_sample(options.deduplication_time).last_block;
  return {std::min(state.blocks.last + 1 - options.deduplication_blocks, aged_block + 1),
          time_ns - options.deduplication_time.count()};
}

std::vector<BlockRange> Deduplicator::list_window_ranges(BlockRange range, const KeyWindow& window) const {
  std::vector<BlockRange> ranges;
  for (const LoggedPart& part : find_target_parts(core_.log.get_state(), range)) {
    if (part.blocks.last < window.min_block && part.max_insert_time_ns < window.min_insert_time_ns) continue;
    if (ranges.empty() || ranges.back().last + 1 != part.blocks.first) {
      ranges.push_back({std::max(range.first, part.blocks.first)});
    }
    ranges.back().last = std::min(range.last, part.blocks.last);
  }
  return ranges;
}

Task<Result<HeldKeys>> Deduplicator::read_held_keys(ReadKeysRequest request) {
  std::vector<KeyRead> reads;
  std::vector<BlockRange> gaps;
  for (const BlockRange range : request.ranges) {
    for (VisiblePart& part : core_.parts.find_cover(range)) reads.push_back({std::move(part), range});
    std::ranges::copy(core_.parts.find_gaps(range), std::back_inserter(gaps));
  }
  if (request.reads_spare_copies) gaps = add_spare_reads(core_, std::move(gaps), reads);
  const bool may_recover =
      std::ranges::any_of(gaps, [this](BlockRange gap) { return core_.parts.may_recover_blocks(gap); });
  if (reads.empty()) co_return HeldKeys{.missing_ranges = gaps, .may_recover = may_recover};
  const auto current_part = std::make_shared<PartId>();
  auto held = co_await run_part_reads(core_.context.runtime, WorkClass::kSeal,
                                      [&file_system = core_.context.file_system, reads, window = request.window,
                                       max_key_count = request.max_key_count, current_part] {
                                        HeldKeys keys;
                                        uint64_t key_count = 0;
                                        for (const KeyRead& read : reads) {
                                          *current_part = read.part.part.id;
                                          key_count += append_part_keys(file_system, read, window,
                                                                        max_key_count - key_count, keys.blocks);
                                          if (key_count < max_key_count || keys.blocks.empty()) continue;
                                          keys.last_block = BlockNumber(keys.blocks.back().block_index);
                                          break;
                                        }
                                        return keys;
                                      });
  if (!held) {
    if (held.get_error().code != ErrorCode::kObjectUnavailable) core_.report_suspect_part(*current_part);
    co_return held;
  }
  held->may_recover = may_recover;
  // A gap cannot contain the last block, which is held.
  std::erase_if(gaps, [&](BlockRange gap) { return held->last_block && gap.first > *held->last_block; });
  held->missing_ranges = std::move(gaps);
  co_return held;
}

Task<Result<HeldKeys>> Deduplicator::collect_keys(std::vector<BlockRange> ranges, KeyWindow window,
                                                  bool reads_spare_copies) {
  HeldKeys page;
  std::optional<Error> error;
  if (core_.context.directory.get_map()->version < core_.log.get_state().map_version) {
    error = make_error(ErrorCode::kReplicaBehind, "this node's cluster map may not list every node that holds them");
  }
  // A block that this replica lacks has a copy on the peer that did not write it, and the last peer writes least often.
  // Otherwise a lossy or broken link to a competing writer would delay each of its blocks.
  ReplicaSet holders = core_.list_other_holders();
  std::reverse(holders.begin(), holders.begin() + std::ssize(core_.log.list_peers()));
  holders = core_.order_by_responsiveness(std::move(holders));
  holders.insert(holders.begin(), core_.context.node);
  // A part may move to a node that has answered, from one that loses it before it is asked. So each is asked twice.
  for (size_t index = 0; index < 2 * holders.size() && !ranges.empty(); ++index) {
    if (index == holders.size() && error) break;
    const NodeId node = holders[index % holders.size()];
    const ReadKeysRequest request{
        core_.shard, core_.log.make_request_exchange(node), ranges, window, kPageKeyCount, reads_spare_copies};
    const CallOptions options{.timeout = kReadKeysTimeout,
                              .is_bulk = ranges.back().last >= ranges.front().first + kMaxInteractiveBlockCount,
                              .cancels_handler = true};
    auto held = co_await (node == core_.context.node ? read_held_keys(request)
                                                     : call_node(core_.context.network, node, request, options));
    if (!held) {
      error = held.get_error();
      continue;
    }
    std::ranges::move(held->blocks, std::back_inserter(page.blocks));
    if (held->last_block) {
      page.last_block = held->last_block;
      std::erase_if(page.blocks, [&](const BlockKeys& block) { return block.block_index > page.last_block->value; });
    }
    ranges = std::move(held->missing_ranges);
    if (held->may_recover) error = make_error(ErrorCode::kDiskFailure, "node {} cannot read its copy", node);
  }
  if (ranges.empty()) co_return page;
  if (error) {
    co_return make_error(ErrorCode::kNotEnoughReplicas, "cannot read the batch keys of blocks {} to {} of shard {}: {}",
                         ranges.front().first, ranges.front().last, core_.shard, error->message);
  }
  for (const BlockRange range : ranges) {
    auto blocks = co_await salvage_keys(range, window);
    if (!blocks) co_return blocks.get_error();
    std::ranges::move(*blocks, std::back_inserter(page.blocks));
  }
  co_return page;
}

Task<Result<std::vector<BlockKeys>>> Deduplicator::salvage_keys(BlockRange range, KeyWindow window) {
  const auto targets = find_target_parts(core_.log.get_state(), range);
  std::vector<BlockKeys> blocks;
  for (const LoggedPart& part : std::vector(targets.begin(), targets.end())) {
    const auto copies = core_.parts.list_quarantined_parts(part.blocks);
    const auto copy = std::ranges::find(copies, part.id, [](const HeldPart& held) { return held.part.id; });
    if (copy != copies.end()) {
      // The keys have checksums of their own, which are salted for this part.
      auto salvaged = co_await run_part_reads(
          core_.context.runtime, WorkClass::kSeal,
          [&file_system = core_.context.file_system, read = KeyRead{{copy->part, copy->file}, range}, window] {
            std::vector<BlockKeys> keys;
            append_part_keys(file_system, read, window, std::numeric_limits<uint64_t>::max(), keys);
            return keys;
          });
      if (salvaged) {
        std::ranges::move(*salvaged, std::back_inserter(blocks));
        continue;
      }
    }
    // A copy may yet return, and any batch may be a retry of one in it. The window itself advances only with appends,
    // so the clocks end the wait. So does the part's replacement, after which a returning copy is compared by its keys.
    const Duration remaining_time = get_remaining_key_time(part);
    if (remaining_time > 0s) {
      co_return make_error(ErrorCode::kNotEnoughReplicas,
                           "no replica holds the batch keys of blocks {} to {} of shard {}, so it cannot recognise "
                           "retries until a copy returns or {} s have passed",
                           part.blocks.first, part.blocks.last, core_.shard,
                           std::chrono::ceil<std::chrono::seconds>(remaining_time).count());
    }
    spdlog::error("shard {}: no replica holds blocks {} to {}", core_.shard, part.blocks.first, part.blocks.last);
  }
  co_return blocks;
}

void Deduplicator::expire_keys() {
  const KeyWindow window = get_window();
  auto& times = index_->insert_times;
  while (times.size() > 1 && times.front().first < window.min_block &&
         times.front().second < window.min_insert_time_ns) {
    times.pop_front();
  }
  if (!times.empty()) {
    index_->keys.expire_keys(times.front().first);
    archive_.expire_keys(times.front().first);
    archive_keys();
  }
  report_index_bytes(index_->keys.count_bytes() + archive_.count_bytes());
}

void Deduplicator::archive_keys() {
  const ReplicaOptions& options = core_.context.options;
  const auto& times = index_->insert_times;
  const auto first = std::ranges::upper_bound(times, std::pair(index_->last_archived_block, INT64_MAX));
  if (archive_.is_writing() || first == times.end() ||
      std::cmp_less(times.end() - first, options.deduplication_blocks / options.key_files_per_window) ||
      Duration(times.back().second - first->second) < options.deduplication_time / options.key_files_per_window ||
      index_->keys.count_keys() < options.min_keys_per_file) {
    return;
  }
  index_->last_archived_block = index_->last_block;
  archive_.add_keys(std::make_shared<const KeyIndex>(std::exchange(index_->keys, {})),
                    {first->first, index_->last_block});
}

void Deduplicator::reset_index() {
  index_.reset();
  archive_.remove_all_keys();
  report_index_bytes(0);
}

void Deduplicator::report_index_bytes(uint64_t byte_count) {
  core_.context.statistics.key_index_bytes += byte_count - std::exchange(reported_bytes_, byte_count);
}

}  // namespace wintrail
