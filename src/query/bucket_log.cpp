#include "query/bucket_log.h"

#include <algorithm>
#include <array>

#include "query/sample_payload.h"

namespace wintrail {
namespace {

// Summing counts in an array is cheaper than sorting them if the array has at most this many slots for each entry.
constexpr uint64_t kMaxSlotsPerEntry = 16;
constexpr size_t kMinArrayEntryCount = 16;

constexpr size_t kMaxHeaderBytes = 2 * columnar::kMaxVarintBytes;

// std::stable_sort of libstdc++ 12 does not compile without a deprecation warning.
void sort_stably(std::vector<BucketEntry>& entries) {
  const std::vector<BucketEntry> unsorted = entries;
  for (uint64_t index = 0; BucketEntry & entry : entries) entry.count = index++;
  std::ranges::sort(entries, {}, [](const BucketEntry& entry) { return std::pair(entry.bucket, entry.count); });
  for (BucketEntry& entry : entries) entry = unsorted[entry.count];
}

void sum_counts_in_array(std::vector<BucketEntry>& entries, uint64_t first_bucket, uint64_t slot_count) {
  // A slot holds its sum plus one, because a bucket of empty lines has 0 bytes and is still a sample.
  std::vector<uint64_t> slots(slot_count);
  for (const BucketEntry& entry : entries) {
    uint64_t& slot = slots[entry.bucket - first_bucket];
    slot = std::max<uint64_t>(slot, 1) + entry.count;
  }
  size_t entry_count = 0;
  for (uint64_t index = 0; index < slot_count; ++index) {
    // The last slot is never empty, so this stays within `entries`, and it needs no branch.
    entries[entry_count] = {first_bucket + index, slots[index] - 1};
    entry_count += slots[index] != 0 ? 1 : 0;
  }
  entries.resize(entry_count);
}

}  // namespace

inline char* BucketLog::write_header(char* output, const BucketEntry& entry) {
  const bool is_ascending = next_bucket_ != kUnknownBucket && entry.bucket >= next_bucket_;
  const bool is_next = is_ascending && entry.bucket == next_bucket_;
  is_compact_ &= is_ascending || (bytes_.empty() && next_bucket_ == kUnknownBucket);
  next_bucket_ = entry.bucket + 1;
  output = columnar::store_varint(output, (2 * entry.count) + (is_next ? 1 : 0));
  return is_next ? output : columnar::store_varint(output, entry.bucket);
}

void BucketLog::append_entry(const BucketEntry& entry) {
  std::array<char, kMaxHeaderBytes> header;
  for (const char byte : std::span(header.data(), write_header(header.data(), entry))) bytes_.push_back(byte);
  if (entry.payload != nullptr) bytes_.append(entry.get_payload());
}

void BucketLog::append_merged_entries(std::span<const BucketEntry> entries, Accumulation accumulation,
                                      const CancellationFlag& is_cancelled) {
  // Counts are collected here, because appending a byte to a string costs more than encoding it.
  std::array<char, 1024> buffer;
  char* output = buffer.data();
  for (size_t first = 0, end = 0; first < entries.size(); first = end) {
    BucketEntry merged = entries[first];
    for (end = first + 1; end < entries.size() && entries[end].bucket == merged.bucket; ++end) {
      merged.count += entries[end].count;
    }
    if (accumulation == Accumulation::kCount) {
      output = write_header(output, merged);
      if (end < entries.size() && output + kMaxHeaderBytes <= buffer.end()) continue;
      bytes_.append(buffer.data(), std::exchange(output, buffer.data()) - buffer.data());
    } else if (end == first + 1) {
      append_entry(merged);
    } else {
      const std::string payload = merge_payloads(accumulation, entries.subspan(first, end - first), is_cancelled);
      append_entry({merged.bucket, payload.size(), payload.data()});
    }
  }
}

void BucketLog::append_log(std::string_view log) {
  is_compact_ = bytes_.empty();
  bytes_.append(log);
  next_bucket_ = kUnknownBucket;
}

void BucketLog::clear() {
  bytes_.clear();
  next_bucket_ = kUnknownBucket;
  is_compact_ = true;
}

void BucketLog::set_capacity(size_t capacity) {
  std::string bytes;
  bytes.reserve(capacity);
  bytes_.swap(bytes.append(bytes_));
}

void read_log_entries(std::string_view log, Accumulation accumulation, std::vector<BucketEntry>& entries) {
  const bool has_payloads = accumulation != Accumulation::kCount;
  uint64_t bucket = 0;
  for (columnar::ByteReader input(log); !input.empty();) {
    const auto header = input.read_varint();
    bucket = (header & 1) != 0 ? bucket + 1 : input.read_varint();
    entries.emplace_back(bucket, header >> 1, has_payloads ? input.read_bytes(header >> 1).data() : nullptr);
  }
}

void sort_entries(std::vector<BucketEntry>& entries, Accumulation accumulation) {
  if (std::ranges::is_sorted(entries, {}, &BucketEntry::bucket)) return;
  if (accumulation != Accumulation::kCount) return sort_stably(entries);
  uint64_t first_bucket = UINT64_MAX;
  uint64_t last_bucket = 0;
  for (const BucketEntry& entry : entries) {
    first_bucket = std::min(first_bucket, entry.bucket);
    last_bucket = std::max(last_bucket, entry.bucket);
  }
  if (entries.size() >= kMinArrayEntryCount && last_bucket - first_bucket < kMaxSlotsPerEntry * entries.size()) {
    sum_counts_in_array(entries, first_bucket, last_bucket - first_bucket + 1);
  } else {
    std::ranges::sort(entries, {}, &BucketEntry::bucket);
  }
}

}  // namespace wintrail
