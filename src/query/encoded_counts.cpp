#include "query/encoded_counts.h"

#include <hwy/contrib/sort/vqsort.h>

#include <algorithm>

#include "common/checksum.h"

namespace wintrail {
namespace {

constexpr uint64_t kEndPosition = UINT64_MAX;
constexpr size_t kPrefetchDistance = 8;

// Orders by the hash of `key`, and then by `index`.
uint64_t make_position(std::string_view key, uint32_t index) { return (compute_checksum(key) << 32) | index; }
uint32_t get_hash(uint64_t position) { return position >> 32; }
uint32_t get_index(uint64_t position) { return static_cast<uint32_t>(position); }

// One series in one encoding.
struct SeriesLog {
  std::string_view key;
  std::string_view log;
  uint32_t encoding_index = 0;
};

// Reads several encodings as one, through a tournament tree of the positions of their next series.
class MergingReader {
 public:
  explicit MergingReader(std::span<const std::string_view> encodings)
      : inputs_(encodings.begin(), encodings.end()),
        heads_(encodings.size()),
        tree_(2 * std::max<size_t>(1, encodings.size()), kEndPosition) {
    for (uint32_t index = 0; index < inputs_.size(); ++index) advance_input(index);
  }

  // Calls visit(logs) for each key, with its logs in the order of the encodings.
  template <class Visitor>
  void visit_series(const CancellationFlag& is_cancelled, Visitor visit) {
    for (std::vector<SeriesLog> logs; tree_[1] != kEndPosition; logs.clear()) {
      check_cancellation(is_cancelled);
      const uint32_t hash = get_hash(tree_[1]);
      bool has_collision = false;
      while (tree_[1] != kEndPosition && get_hash(tree_[1]) == hash) {
        logs.push_back(heads_[get_index(tree_[1])]);
        has_collision |= logs.size() > 1 && logs.back().key != logs.front().key;
        advance_input(logs.back().encoding_index);
      }
      if (get_hash(tree_[1]) < hash) throw_failure(ErrorCode::kCorrupt, "encoded series are out of order");
      if (!has_collision) {
        visit(std::span<const SeriesLog>(logs));
        continue;
      }
      std::ranges::sort(logs, {}, [](const SeriesLog& log) { return std::pair(log.key, log.encoding_index); });
      for (auto first = logs.cbegin(); first != logs.cend();) {
        const auto end = std::ranges::upper_bound(first, logs.cend(), first->key, {}, &SeriesLog::key);
        visit(std::span<const SeriesLog>(std::exchange(first, end), end));
      }
    }
  }

 private:
  void advance_input(uint32_t index) {
    uint64_t position = kEndPosition;
    if (columnar::ByteReader& input = inputs_[index]; !input.empty()) {
      heads_[index] = {input.read_text(), input.read_text(), index};
      position = make_position(heads_[index].key, index);
    }
    size_t node = inputs_.size() + index;
    for (tree_[node] = position; node > 1; node /= 2) tree_[node / 2] = position = std::min(position, tree_[node ^ 1]);
  }

  std::vector<columnar::ByteReader> inputs_;
  std::vector<SeriesLog> heads_;
  // Node i is the minimum of nodes 2i and 2i + 1. The second half has a leaf for each input.
  std::vector<uint64_t> tree_;
};

// Renumbers the buckets of the first encoding, unless `bucket_map` is empty.
std::string merge_series(std::span<const std::string_view> encodings, Accumulation accumulation,
                         std::span<const uint64_t> bucket_map, const CancellationFlag& is_cancelled) {
  std::string output;
  size_t byte_count = 0;
  for (const std::string_view encoded : encodings) byte_count += encoded.size();
  output.reserve(byte_count);
  std::vector<BucketEntry> entries;
  BucketLog merged;
  MergingReader(encodings).visit_series(is_cancelled, [&](std::span<const SeriesLog> logs) {
    if (logs.size() == 1 && (bucket_map.empty() || logs[0].encoding_index > 0)) {
      return append_encoded_series(output, logs[0].key, logs[0].log);
    }
    entries.clear();
    for (const SeriesLog& log : logs) {
      read_log_entries(log.log, accumulation, entries);
      if (bucket_map.empty() || log.encoding_index > 0) continue;
      for (BucketEntry& entry : entries) entry.bucket = bucket_map[entry.bucket];
      std::erase_if(entries, [](const BucketEntry& entry) { return entry.bucket == kDroppedBucket; });
    }
    sort_entries(entries, accumulation);
    merged.clear();
    merged.append_merged_entries(entries, accumulation, is_cancelled);
    append_encoded_series(output, logs[0].key, merged.get_bytes());
  });
  // Callers account for the size, and not for the capacity.
  if (output.size() < byte_count / 2) output.shrink_to_fit();
  return output;
}

}  // namespace

void append_encoded_series(std::string& output, std::string_view key, std::string_view log) {
  if (log.empty()) return;
  encoding::append_varint(output, key.size());
  encoding::append_varint(output.append(key), log.size());
  output.append(log);
}

std::string sort_encoded_series(std::string encoded, const CancellationFlag& is_cancelled) {
  std::vector<uint64_t> positions;
  std::vector<const char*> bounds = {encoded.data()};
  visit_encoded_series(encoded, [&](std::string_view key, std::string_view log) {
    check_cancellation(is_cancelled);
    positions.push_back(make_position(key, positions.size()));
    bounds.push_back(log.data() + log.size());
  });
  if (positions.size() <= 1) return encoded;
  thread_local const hwy::Sorter sort_positions;
  sort_positions(positions.data(), positions.size(), hwy::SortAscending());
  std::string sorted;
  sorted.reserve(encoded.size());
  for (size_t rank = 0; rank < positions.size(); ++rank) {
    check_cancellation(is_cancelled);
    if (rank + kPrefetchDistance < positions.size())
      __builtin_prefetch(bounds[get_index(positions[rank + kPrefetchDistance])]);
    const uint32_t index = get_index(positions[rank]);
    sorted.append(bounds[index], bounds[index + 1] - bounds[index]);
  }
  return sorted;
}

void visit_merged_series(std::span<const std::string_view> encodings, Accumulation accumulation,
                         const CancellationFlag& is_cancelled, SeriesVisitor visit) {
  std::vector<BucketEntry> entries;
  MergingReader(encodings).visit_series(is_cancelled, [&](std::span<const SeriesLog> logs) {
    entries.clear();
    for (const SeriesLog& log : logs) read_log_entries(log.log, accumulation, entries);
    sort_entries(entries, accumulation);
    visit(logs[0].key, entries);
  });
}

std::string merge_encodings(std::span<const std::string_view> encodings, Accumulation accumulation,
                            const CancellationFlag& is_cancelled) {
  return merge_series(encodings, accumulation, {}, is_cancelled);
}

std::string renumber_buckets(std::string_view counts, Accumulation accumulation, std::span<const uint64_t> bucket_map,
                             std::string_view added_counts, const CancellationFlag& is_cancelled) {
  return merge_series(std::array{counts, added_counts}, accumulation, bucket_map, is_cancelled);
}

}  // namespace wintrail
