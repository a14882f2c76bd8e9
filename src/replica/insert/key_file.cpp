#include "replica/insert/key_file.h"

#include <algorithm>
#include <numeric>

#include "common/checksum.h"
#include "common/result.h"

namespace wintrail {
namespace {

constexpr uint64_t kMeanBucketSize = 16;
// A lookup compares this many fingerprints at once, which nearly always cover its bucket.
constexpr size_t kScanWidth = 32;
// In keys. A lookup has two dependent cache misses.
constexpr size_t kPrefetchDistance = 12;

uint16_t compute_fingerprint(const BatchKey& key) { return static_cast<uint16_t>(key.low); }

template <class Element>
std::string_view get_bytes(const std::vector<Element>& elements) {
  return {reinterpret_cast<const char*>(elements.data()), elements.size() * sizeof(Element)};
}

template <class Element>
std::span<char> get_writable_bytes(std::span<Element> elements) {
  return {reinterpret_cast<char*>(elements.data()), elements.size_bytes()};
}

uint64_t compute_filter_checksum(const KeyFile::Filter& filter) {
  return compute_checksum(get_bytes(filter.bucket_starts)) ^ compute_checksum(get_bytes(filter.fingerprints));
}

}  // namespace

KeyFile::KeyFile(FileSystem& file_system, const std::string& path, const KeyIndex& keys, BlockNumber first_block,
                 uint64_t reserved_bytes)
    : first_block_(first_block), salt_(compute_checksum(path)) {
  keys.visit_keys([this](const BatchKey& /*key*/, BlockNumber /*block*/) { ++entry_count_; });
  bucket_count_ = 1 + (entry_count_ / kMeanBucketSize);
  Filter filter = make_empty_filter();
  const uint64_t byte_count = (entry_count_ * sizeof(Entry)) + filter.count_bytes();
  if (entry_count_ > UINT32_MAX ||
      file_system.get_free_bytes(path.substr(0, path.rfind('/'))) < reserved_bytes + byte_count)
    throw_failure(ErrorCode::kDiskFull, "there is no room for {} bytes of batch keys in {}", byte_count, path);

  std::vector<uint32_t>& starts = filter.bucket_starts;
  keys.visit_keys([&](const BatchKey& key, BlockNumber /*block*/) { ++starts[select_bucket(key)]; });
  std::partial_sum(starts.begin(), starts.end(), starts.begin());
  std::vector<Entry> entries(entry_count_);
  keys.visit_keys([&](const BatchKey& key, BlockNumber block) {
    entries[--starts[select_bucket(key)]] = {key, static_cast<uint32_t>(block.value - first_block.value)};
  });
  for (uint32_t index = 0; index < entries.size(); ++index) {
    entries[index].checksum = compute_entry_checksum(entries[index], index);
    filter.fingerprints[index] = compute_fingerprint(entries[index].key);
  }
  filter_checksum_ = compute_filter_checksum(filter);

  {
    const std::unique_ptr<WritableFile> output = file_system.create_file(path, WriteMode::kBulk);
    for (const std::string_view bytes : {get_bytes(entries), get_bytes(starts), get_bytes(filter.fingerprints)})
      output->append_bytes(bytes);
    output->sync_data();
  }
  file_ = file_system.open_file(path);
  file_->disable_readahead();
  file_system.remove_path(path);
}

KeyFile::Filter KeyFile::make_empty_filter() const {
  return {std::vector<uint32_t>(bucket_count_ + 1), std::vector<uint16_t>(entry_count_ + kScanWidth)};
}

uint32_t KeyFile::compute_entry_checksum(const Entry& entry, uint32_t entry_index) const {
  return compute_checksum({reinterpret_cast<const char*>(&entry), offsetof(Entry, checksum)}) + salt_ + entry_index;
}

KeyFile::Filter KeyFile::read_filter() const {
  Filter filter = make_empty_filter();
  const uint64_t offset = entry_count_ * sizeof(Entry);
  file_->prefetch_bytes(offset, filter.count_bytes());
  file_->read_bytes(offset, get_writable_bytes(std::span(filter.bucket_starts)));
  file_->read_bytes(offset + get_bytes(filter.bucket_starts).size(),
                    get_writable_bytes(std::span(filter.fingerprints)));
  if (compute_filter_checksum(filter) != filter_checksum_)
    throw_failure(ErrorCode::kCorrupt, "the filter of the batch keys from block {} on is damaged", first_block_);
  return filter;
}

std::vector<uint32_t> KeyFile::list_candidates(const Filter& filter, std::span<const BatchKey> keys) const {
  const uint32_t* const starts = filter.bucket_starts.data();
  const uint16_t* const fingerprints = filter.fingerprints.data();
  std::vector<uint32_t> entry_indexes;
  for (size_t index = 0; index < keys.size(); ++index) {
    if (index + (2 * kPrefetchDistance) < keys.size()) {
      __builtin_prefetch(starts + select_bucket(keys[index + (2 * kPrefetchDistance)]));
      const uint16_t* const next = fingerprints + starts[select_bucket(keys[index + kPrefetchDistance])];
      __builtin_prefetch(next);
      __builtin_prefetch(next + kScanWidth - 1);
    }
    const size_t bucket = select_bucket(keys[index]);
    const uint16_t fingerprint = compute_fingerprint(keys[index]);
    const uint16_t* const first = fingerprints + starts[bucket];
    uint16_t match_count = 0;
    for (size_t lane = 0; lane < kScanWidth; ++lane) match_count += first[lane] == fingerprint ? 1 : 0;
    if (match_count == 0 && starts[bucket + 1] - starts[bucket] <= kScanWidth) continue;
    for (uint32_t entry_index = starts[bucket]; entry_index < starts[bucket + 1]; ++entry_index) {
      if (fingerprints[entry_index] == fingerprint) entry_indexes.push_back(entry_index);
    }
  }
  return entry_indexes;
}

void KeyFile::find_blocks(const Filter& filter, std::span<const BatchKey> keys, KeyBlocks& blocks) const {
  const auto add_entry = [&](const Entry& entry, uint32_t entry_index) {
    if (entry.checksum != compute_entry_checksum(entry, entry_index))
      throw_failure(ErrorCode::kCorrupt, "entry {} of the batch keys from block {} on is damaged", entry_index,
                    first_block_);
    BlockNumber& block = blocks[entry.key];
    block = std::max(block, first_block_ + entry.block_offset);
  };
  Entry entry;
  const std::span<char> buffer = get_writable_bytes(std::span(&entry, 1));
  // The disk serves these at once, instead of one after another.
  std::vector<uint32_t> uncached_indexes;
  for (const uint32_t index : list_candidates(filter, keys)) {
    if (file_->read_cached_bytes(index * sizeof entry, buffer)) {
      add_entry(entry, index);
    } else {
      file_->prefetch_bytes(index * sizeof entry, sizeof entry);
      uncached_indexes.push_back(index);
    }
  }
  for (const uint32_t index : uncached_indexes) {
    file_->read_bytes(index * sizeof entry, buffer);
    add_entry(entry, index);
  }
}

}  // namespace wintrail
