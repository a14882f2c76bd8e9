// Knows the batch keys of a shard's deduplication window. The writer and its standby build the index, from the
// keys inside the parts; they ask their peers for the keys of parts that they lack.
#pragma once

#include <deque>
#include <memory>
#include <optional>

#include "replica/insert/insert_messages.h"
#include "replica/insert/key_archive.h"
#include "replica/parts/part_messages.h"

namespace wintrail {

class Deduplicator {
 public:
  explicit Deduplicator(ShardCore& core) : core_(core), archive_(core), loading_lock_(core.context.runtime, 1) {}
  Deduplicator(const Deduplicator&) = delete;
  Deduplicator& operator=(const Deduplicator&) = delete;
  ~Deduplicator() { reset_index(); }

  KeyWindow get_window() const;
  // True if the index covers the window up to the log's head.
  bool is_complete() const;
  // Loads the keys in pages. After a failure, the next call continues with the page that failed.
  Task<Status> complete_index();
  // Older keys are on the disk. So find_block needs a search for its key, after which has_searched must still hold.
  bool has_searched(const ArchivedKeys& archived) const { return archive_.has_searched(archived); }
  // Also searches the loss key and the omission key without a source of each of `keys`. A failure resets the index.
  Task<Status> search_archive(std::vector<BatchKey> keys, ArchivedKeys& archived);
  // For these, the index must be complete.
  std::optional<BlockNumber> find_block(const BatchKey& key, const ArchivedKeys& archived) const;
  // For a key that find_block does not know. Fails with kRetryIncomplete if it was in a lost part with deleted lines.
  Status check_lost_batch(const BatchKey& key, const ArchivedKeys& archived) const;
  void prefetch_key(const BatchKey& key) const { index_->keys.prefetch_key(key); }
  // It may have been dropped.
  BlockNumber get_first_indexed_block() const;
  // Returns 0 for a block that is not indexed.
  int64_t get_insert_time_ns(BlockNumber block) const;
  // The first block that find_block may return.
  BlockNumber get_first_known_block() const;
  KeyFilter build_filter(size_t max_key_count) const;
  bool covers_blocks_after(BlockNumber block) const;
  // True if find_block knows the keys of every block after `block`.
  bool has_keys_after(EpochBlock block) const;
  // Fails with kRetryTooOld unless find_block knows every key that the blocks up to `last_block` got within
  // `retry_age`.
  Status check_retry_age(Duration retry_age, BlockNumber last_block) const;
  // These two need no complete index. The first predicts that has_keys_after will hold at the next commit.
  bool is_recent_block(EpochBlock block) const;
  // Returns the last block that is older than get_assumed_retry_age, or not indexed.
  EpochBlock select_preceding_block() const;
  // True if only this index may know some keys of the window, because their blocks have been dropped.
  bool has_dropped_keys() const;
  // Avoids reading back the keys of a block that this replica has just appended.
  void add_own_block(BlockNumber block, int64_t insert_time_ns, std::span<const BatchKey> keys);
  // Frees the index; the next complete_index builds it again.
  void reset_index();

  // Yields the last block in `range` of each of `keys`, from the parts instead of the index. Fails with kNotFound if a
  // merge has dropped the keys of any block in `range`, or if there are too many.
  Task<Result<std::map<BatchKey, BlockNumber>>> search_stored_keys(BlockRange range, std::set<BatchKey> keys);
  // Yields the first page of the keys that `range` has had since `min_insert_time_ns`, from the parts.
  Task<Result<HeldKeys>> read_recent_keys(BlockRange range, int64_t min_insert_time_ns);
  // Yields the keys for the empty replacement of `lost`, by which check_lost_batch recognises its batches. They differ
  // from the batch keys, so that nothing takes the lost rows for stored. Fails while keys are unreadable and in use.
  Task<Result<std::vector<BlockKeys>>> read_loss_keys(LoggedPart lost);
  Task<Result<HeldKeys>> serve_keys(NodeId sender, ReadKeysRequest request);

 private:
  struct Index {
    uint64_t generation = 0;
    BlockNumber last_block;
    // Has the blocks after last_archived_block.
    KeyIndex keys;
    BlockNumber last_archived_block;
    // The insert time of each indexed block, in block order.
    std::deque<std::pair<BlockNumber, int64_t>> insert_times;
    // The last block that had left the window when the index reached it.
    BlockNumber last_skipped_block;
  };

  std::optional<BlockNumber> find_indexed_block(const BatchKey& key, const ArchivedKeys& archived) const;
  bool is_index_readable() const;
  // The index has every block after it.
  BlockNumber get_last_unindexed_block() const;
  // The time until the batch keys of `part` may be forgotten, by the clocks alone.
  Duration get_remaining_key_time(const LoggedPart& part) const;
  Task<Status> read_peer_clock();
  std::vector<BlockRange> list_window_ranges(BlockRange range, const KeyWindow& window) const;
  Task<Result<HeldKeys>> read_held_keys(ReadKeysRequest request);
  // Yields the first page of the keys of `ranges`.
  Task<Result<HeldKeys>> collect_keys(std::vector<BlockRange> ranges, KeyWindow window,
                                      bool reads_spare_copies = false);
  // For blocks of which no replica has an intact copy.
  Task<Result<std::vector<BlockKeys>>> salvage_keys(BlockRange range, KeyWindow window);
  void expire_keys();
  void archive_keys();
  void report_index_bytes(uint64_t byte_count);

  ShardCore& core_;
  std::shared_ptr<Index> index_;
  KeyArchive archive_;
  uint64_t reported_bytes_ = 0;
  Semaphore loading_lock_;
  bool is_loading_ = false;
};

}  // namespace wintrail
