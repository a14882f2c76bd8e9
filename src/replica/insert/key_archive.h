// The older batch keys of a shard's deduplication window, which are on the disk. Only a replica that looks keys up
// holds their filters in memory, so a standby reads them when it takes over. For the event loop thread.
// See journal/key-files.md.
#pragma once

#include <deque>

#include "replica/insert/key_file.h"
#include "replica/shard_core.h"

namespace wintrail {

// What the files had for some keys when they were searched.
struct ArchivedKeys {
  uint64_t generation = 0;
  uint64_t last_file_number = 0;
  KeyBlocks blocks;
};

class KeyArchive {
 public:
  explicit KeyArchive(ShardCore& core) : core_(core), filter_lock_(core.context.runtime, 1) {}

  bool empty() const { return files_.empty() && !is_writing(); }
  bool is_writing() const { return unwritten_keys_ != nullptr; }
  // Writes the keys of `blocks` in the background, and holds them in memory until that succeeds. Not while is_writing.
  void add_keys(std::shared_ptr<const KeyIndex> keys, BlockRange blocks);
  // Also frees the filters if nothing has been searched for a while.
  void expire_keys(BlockNumber first_kept_block);
  void remove_all_keys();

  // False if a file has been added since the search for `archived`, or if there was none.
  bool has_searched(const ArchivedKeys& archived) const;
  // Searches `keys` and the omission keys without a source of those that it finds. A file can be added meanwhile.
  Task<Status> search_keys(std::vector<BatchKey> keys, ArchivedKeys& archived);
  // Returns the latest block of a key, provided that the key was searched and has_searched(archived) holds.
  std::optional<BlockNumber> find_block(const BatchKey& key, const ArchivedKeys& archived) const;
  uint64_t count_bytes() const;

 private:
  struct File {
    std::shared_ptr<const KeyFile> file;
    BlockNumber last_block;
    std::shared_ptr<const KeyFile::Filter> filter;  // Null unless it is loaded.
  };

  Task<> write_file(BlockRange blocks);
  // Yields every file with its filter.
  Task<Result<std::vector<File>>> load_filters(ArchivedKeys& archived);
  void close_first_file();

  ShardCore& core_;
  std::shared_ptr<const KeyIndex> unwritten_keys_;
  std::deque<File> files_;   // In block order.
  uint64_t generation_ = 0;  // Counts the calls of remove_all_keys.
  uint64_t last_file_number_ = 0;
  BlockNumber first_kept_block_;
  TimePoint search_time_;
  Semaphore filter_lock_;
  TaskScope tasks_;
};

}  // namespace wintrail
