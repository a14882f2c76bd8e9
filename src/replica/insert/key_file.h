// The batch keys of some blocks in a file, and a filter of 2.25 bytes a key that tells which entries a lookup must
// read. Immutable, and for worker threads. The file has no name once it is written, so it ends with the process, and
// its layout is no stored format:
//
//   file   Entry of each key in bucket order, Filter::bucket_starts, Filter::fingerprints
//
// Every method throws Failure, with kCorrupt if the disk returns other bytes than were written.
#pragma once

#include <absl/container/flat_hash_map.h>

#include "disk/file_system.h"
#include "shard_state/key_index.h"

namespace wintrail {

using KeyBlocks = absl::flat_hash_map<BatchKey, BlockNumber>;

class KeyFile {
 public:
  // A lookup reads an entry in vain once in 4,096 times.
  struct Filter {
    uint64_t count_bytes() const {
      return (sizeof(uint32_t) * bucket_starts.size()) + (sizeof(uint16_t) * fingerprints.size());
    }

    std::vector<uint32_t> bucket_starts;  // The first entry of each bucket, and then the entry count.
    std::vector<uint16_t> fingerprints;   // For each entry, and then padding.
  };

  // Writes `keys`, whose blocks start at `first_block`. Throws Failure(kDiskFull) rather than leave less than
  // `reserved_bytes` free.
  KeyFile(FileSystem& file_system, const std::string& path, const KeyIndex& keys, BlockNumber first_block,
          uint64_t reserved_bytes);

  Filter read_filter() const;
  // Raises the block in `blocks` of each of `keys` that the file has, and of a few other keys that it has. `filter` is
  // a result of read_filter.
  void find_blocks(const Filter& filter, std::span<const BatchKey> keys, KeyBlocks& blocks) const;

 private:
  struct Entry {
    BatchKey key;
    uint32_t block_offset = 0;
    uint32_t checksum = 0;
  };

  Filter make_empty_filter() const;
  size_t select_bucket(const BatchKey& key) const { return (key.high * bucket_count_) >> 32; }
  uint32_t compute_entry_checksum(const Entry& entry, uint32_t entry_index) const;
  std::vector<uint32_t> list_candidates(const Filter& filter, std::span<const BatchKey> keys) const;

  BlockNumber first_block_;
  uint64_t salt_;
  uint64_t entry_count_ = 0;
  uint64_t bucket_count_ = 0;
  uint64_t filter_checksum_ = 0;
  std::unique_ptr<ReadableFile> file_;
};

}  // namespace wintrail
