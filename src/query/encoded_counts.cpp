#include "query/encoded_counts.h"

#include <algorithm>

#include "query/series_index.h"

namespace wintrail {

void append_encoded_series(std::string& output, std::string_view key, std::string_view log) {
  if (log.empty()) return;
  encoding::append_varint(output, key.size());
  encoding::append_varint(output.append(key), log.size());
  output.append(log);
}

std::string renumber_buckets(std::string_view counts, Accumulation accumulation, std::span<const uint64_t> bucket_map,
                             std::string_view added_counts, const CancellationFlag& is_cancelled) {
  SeriesIndex added_keys;
  std::vector<std::string_view> added_logs;  // Empty once written.
  visit_encoded_series(added_counts, [&](std::string_view key, std::string_view log) {
    check_cancellation(is_cancelled);
    added_keys.insert_key(key);
    added_logs.push_back(log);
  });
  std::string output;
  output.reserve(counts.size() + added_counts.size());
  std::vector<BucketEntry> entries;
  std::vector<BucketEntry> sorted_entries;
  BucketLog merged;
  visit_encoded_series(counts, [&](std::string_view key, std::string_view log) {
    check_cancellation(is_cancelled);
    entries.clear();
    read_log_entries(log, accumulation, entries);
    for (BucketEntry& entry : entries) entry.bucket = bucket_map[entry.bucket];
    std::erase_if(entries, [](const BucketEntry& entry) { return entry.bucket == kDroppedBucket; });
    if (const std::optional<uint32_t> added = added_keys.find_key(key)) {
      const size_t old_count = entries.size();
      read_log_entries(std::exchange(added_logs[*added], {}), accumulation, entries);
      sorted_entries.resize(entries.size());
      std::ranges::merge(std::span(entries).first(old_count), std::span(entries).subspan(old_count),
                         sorted_entries.begin(), {}, &BucketEntry::bucket, &BucketEntry::bucket);
      entries.swap(sorted_entries);
    }
    merged.clear();
    merged.append_merged_entries(entries, accumulation, is_cancelled);
    append_encoded_series(output, key, merged.get_bytes());
  });
  for (uint32_t added = 0; added < added_keys.size(); ++added) {
    append_encoded_series(output, added_keys.get_key(added), added_logs[added]);
  }
  return output;
}

std::string convert_counts_to_version_1(std::string_view counts) {
  std::string output;
  std::vector<BucketEntry> entries;
  visit_encoded_series(counts, [&](std::string_view key, std::string_view log) {
    entries.clear();
    read_log_entries(log, Accumulation::kCount, entries);
    encoding::append_varint(output, key.size());
    encoding::append_varint(output.append(key), entries.size());
    for (const BucketEntry& entry : entries) {
      encoding::append_varint(output, entry.bucket);
      encoding::append_varint(output, entry.count);
    }
  });
  return output;
}

std::string convert_counts_from_version_1(std::string_view counts) {
  std::string output;
  BucketLog log;
  for (columnar::ByteReader input(counts); !input.empty(); log.clear()) {
    const std::string_view key = input.read_text();
    for (auto bucket_count = input.read_varint(); bucket_count > 0; --bucket_count) {
      log.append_entry({input.read_varint(), input.read_varint()});
    }
    append_encoded_series(output, key, log.get_bytes());
  }
  return output;
}

}  // namespace wintrail
