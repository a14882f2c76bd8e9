// What has been added to one series, as an append-only sequence of entries. Buckets may repeat and come in any order,
// so adding needs no search, and merging two logs is a copy. Caches and replies hold logs too. See
// journal/aggregation-at-scale.md.
//
// An entry is varint(2 * count + is_next), then varint(bucket) unless is_next says that it is the previous entry's plus
// one. So a dense series of small counts takes a byte for each bucket. Unless the accumulation is kCount, `count` is
// the size of a payload that follows; see sample_payload.h.
#pragma once

#include <bit>
#include <span>
#include <string>
#include <vector>

#include "common/encoding.h"
#include "part/codec/byte_stream.h"
#include "query/cancellation.h"
#include "query/messages.h"

namespace wintrail {

struct BucketEntry {
  uint64_t bucket = 0;
  uint64_t count = 0;
  const char* payload = nullptr;

  std::string_view get_payload() const { return {payload, count}; }
  size_t get_max_encoded_size() const {
    const auto get_varint_size = [](uint64_t value) { return (std::bit_width(value | 1) + 6) / 7; };
    return get_varint_size(2 * count) + get_varint_size(bucket) + (payload != nullptr ? count : 0);
  }
};

class BucketLog {
 public:
  BucketLog() = default;
  explicit BucketLog(size_t capacity) { bytes_.reserve(capacity); }

  void append_entry(const BucketEntry& entry);
  // Appends one entry for each bucket of `entries`, which are sorted by bucket.
  void append_merged_entries(std::span<const BucketEntry> entries, Accumulation accumulation,
                             const CancellationFlag& is_cancelled);
  // `log` should be compact.
  void append_log(std::string_view log);
  void clear();
  // Unlike std::string::reserve, does not round up.
  void set_capacity(size_t capacity);

  std::string_view get_bytes() const { return bytes_; }
  size_t get_capacity() const { return bytes_.capacity(); }
  // True if the buckets are known to ascend without repeats.
  bool is_compact() const { return is_compact_; }

 private:
  static constexpr uint64_t kUnknownBucket = 0;

  // Writes all of `entry` but its payload, and returns the end.
  char* write_header(char* output, const BucketEntry& entry);

  std::string bytes_;
  uint64_t next_bucket_ = kUnknownBucket;
  bool is_compact_ = true;
};

// Appends the entries of `log`, whose payloads point into it. Throws Failure(kCorrupt).
void read_log_entries(std::string_view log, Accumulation accumulation, std::vector<BucketEntry>& entries);

// Sorts by bucket. The payloads of one bucket keep their order, and its counts may be summed.
void sort_entries(std::vector<BucketEntry>& entries, Accumulation accumulation);

}  // namespace wintrail
