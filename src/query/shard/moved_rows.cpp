#include "query/shard/moved_rows.h"

#include <deque>

#include "query/distribution.h"
#include "query/encoded_counts.h"

namespace wintrail {
namespace {

void check_rollup(bool has_moved_rows) {
  if (!has_moved_rows) throw_failure(ErrorCode::kInternal, "a rollup lacks rows that its granules have");
}

// `payloads` keeps the new payload. An entry without rows gets the count 0.
void subtract_entry(BucketEntry& entry, const BucketEntry& moved, std::deque<std::string>& payloads,
                    const CancellationFlag& is_cancelled) {
  check_rollup(entry.count > 0);
  if (entry.payload == nullptr) {
    check_rollup(entry.count >= moved.count);
    entry.count -= moved.count;
    return;
  }
  Distribution values = decode_distribution(entry.get_payload(), is_cancelled);
  auto value = values.begin();
  for (const auto [key, count] : decode_distribution(moved.get_payload(), is_cancelled)) {
    while (value != values.end() && value->key < key) ++value;
    check_rollup(value != values.end() && value->key == key && value->count >= count);
    value->count -= count;
  }
  std::erase_if(values, [](const ValueCount& remaining) { return remaining.count == 0; });
  const std::string& payload = payloads.emplace_back(values.empty() ? "" : encode_distribution(values, is_cancelled));
  entry = {entry.bucket, payload.size(), payload.data()};
}

}  // namespace

std::string apply_moved_rows(std::string_view counts, Accumulation accumulation, const CancellationFlag& is_cancelled) {
  constexpr uint64_t kFirstMovedBucket = uint64_t{1} << kMovedBucketShift;
  std::string output;
  std::vector<BucketEntry> entries;
  BucketLog merged;
  visit_encoded_series(counts, [&](std::string_view key, std::string_view log) {
    check_cancellation(is_cancelled);
    entries.clear();
    read_log_entries(log, accumulation, entries);
    const auto first_moved = std::ranges::lower_bound(entries, kFirstMovedBucket, {}, &BucketEntry::bucket);
    if (first_moved == entries.end()) return append_encoded_series(output, key, log);
    std::deque<std::string> payloads;
    for (BucketEntry& moved : std::span(first_moved, entries.end())) {
      const auto source = static_cast<RowSource>(moved.bucket / kFirstMovedBucket);
      moved.bucket %= kFirstMovedBucket;
      const uint64_t source_bucket = source == RowSource::kNextBucket ? moved.bucket + 1 : moved.bucket - 1;
      const auto entry =
          std::ranges::lower_bound(entries.begin(), first_moved, source_bucket, {}, &BucketEntry::bucket);
      check_rollup(entry != first_moved && entry->bucket == source_bucket);
      subtract_entry(*entry, moved, payloads, is_cancelled);
    }
    std::erase_if(entries, [](const BucketEntry& entry) { return entry.count == 0; });
    sort_entries(entries, accumulation);
    merged.clear();
    merged.append_merged_entries(entries, accumulation, is_cancelled);
    append_encoded_series(output, key, merged.get_bytes());
  });
  return output;
}

}  // namespace wintrail
