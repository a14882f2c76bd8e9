#include <numeric>
#include <vector>

#include "common/result.h"
#include "part/codec/radix_sort.h"
#include "part/part.h"
#include "part/part_writer.h"
#include "part/row_batch_format.h"

namespace wintrail {
namespace columnar {
namespace {

// An inserted part lives for seconds, and queries for a service's newest lines decode one granule of each. So its
// granules are small and cheaply compressed.
constexpr PartWriter::Options kBuildOptions{Compression::kLz4, 1024};

// The rows of a block's batches, in sort order.
class SortedRows {
 public:
  struct Entry {
    const char* data;
    uint32_t size;
    uint32_t batch_index;
  };

  explicit SortedRows(std::span<const KeyedRows> batches) {
    size_t byte_count = 0;
    for (const KeyedRows& batch : batches) byte_count += batch.rows.size();
    entries_.reserve_tail(byte_count / 128);
    sort_keys_.reserve_tail(byte_count / 128);
    for (size_t index = 0; index < batches.size(); ++index) {
      run_kernel<&SortedRows::add_batch>(this, batches[index].rows,
                                         batches[std::min(index + 1, batches.size() - 1)].rows);
    }
    if (entries_.size() >= UINT32_MAX) throw_failure(ErrorCode::kTooLarge, "a block has {} rows", entries_.size());
    sort_by_timestamp();
    group_by_service();
  }

  // Calls visit(service, entries) for each service, in order.
  template <class Visit>
  void visit_services(Visit visit) const {
    size_t first_row = 0;
    for (const uint32_t service : service_order_) {
      visit(services_.get_strings()[service], entries_.get_span(first_row, service_ends_[service] - first_row));
      first_row = service_ends_[service];
    }
  }

  const Entry* get_end() const { return entries_.end(); }
  // Maps a batch's key indexes to those of get_keys.
  std::span<const uint32_t> get_key_map(uint32_t batch_index) const {
    return key_maps_.get_span(key_map_offsets_[batch_index],
                              key_map_offsets_[batch_index + 1] - key_map_offsets_[batch_index]);
  }
  const StringDictionary& get_keys() const { return keys_; }

 private:
  struct SortKey {
    int64_t timestamp_ns;
    uint32_t row;
    uint32_t service;
  };

  // Batches have left the cache since they arrived, and each row's size locates the next row, so `next_batch` is
  // prefetched at the same pace.
  WINTRAIL_KERNEL void add_batch(const SharedBytes& batch, const SharedBytes& next_batch) {
    const bool is_small = batch.size() < (64 << 10);
    if (!next_batch.empty()) __builtin_prefetch(&next_batch.get_view().back() - kPaddingBytes);
    const auto batch_index = static_cast<uint32_t>(key_map_offsets_.size() - 1);
    ByteReader rows = open_row_batch(batch, batch_keys_);
    for (const FieldKey& key : batch_keys_)
      key_maps_.push_back(keys_.intern(key.path, static_cast<uint32_t>(key.type)));
    key_map_offsets_.push_back(key_maps_.size());
    while (!rows.empty()) {
      const std::string_view row = read_batch_row(rows);
      const char* ahead = is_small ? next_batch.data() + std::min<size_t>(row.data() - batch.data(), next_batch.size())
                                   : row.data() + std::min<size_t>(4096, rows.get_remaining_bytes().size());
#pragma unroll
      for (size_t offset = 0; offset < 256; offset += 64) __builtin_prefetch(ahead + offset);
      const BatchRowParser parser(row);
      sort_keys_.push_back(
          {parser.get_timestamp(), static_cast<uint32_t>(entries_.size()), services_.intern(parser.get_service())});
      entries_.push_back({row.data(), static_cast<uint32_t>(row.size()), batch_index});
    }
  }

  void sort_by_timestamp() {
    if (std::ranges::is_sorted(sort_keys_, {}, &SortKey::timestamp_ns)) return;
    const auto [first, last] = std::ranges::minmax(sort_keys_, {}, &SortKey::timestamp_ns);
    const auto get_offset = [min_ns = static_cast<uint64_t>(first.timestamp_ns)](const SortKey& key) {
      return static_cast<uint64_t>(key.timestamp_ns) - min_ns;
    };
    radix_sort(sort_keys_, std::bit_width(get_offset(last)), get_offset);
  }

  void group_by_service() {
    service_order_.resize(services_.size());
    std::iota(service_order_.begin(), service_order_.end(), 0);
    std::ranges::sort(service_order_, {}, [&](uint32_t service) { return services_.get_strings()[service]; });
    service_ends_.assign(services_.size(), 0);
    for (const SortKey& key : sort_keys_) ++service_ends_[key.service];
    uint32_t offset = 0;
    for (const uint32_t service : service_order_) offset += std::exchange(service_ends_[service], offset);
    Buffer<Entry> sorted(entries_.size());
    for (const SortKey& key : sort_keys_) sorted[service_ends_[key.service]++] = entries_[key.row];
    entries_.swap(sorted);
    sort_keys_ = {};
  }

  Buffer<Entry> entries_;
  Buffer<SortKey> sort_keys_;
  StringDictionary services_;
  Buffer<uint32_t> service_order_;
  Buffer<uint32_t> service_ends_;
  StringDictionary keys_;
  Buffer<FieldKey> batch_keys_;
  Buffer<uint32_t> key_maps_;
  Buffer<uint32_t> key_map_offsets_{1, 0};
};

// Covers what the prefetch of a row's first lines leaves out, and its batch's key map.
void prefetch_long_row(const SortedRows& rows, const SortedRows::Entry& entry) {
  for (size_t offset = 384; offset < std::min<size_t>(entry.size, 4096); offset += 64) {
    __builtin_prefetch(entry.data + offset);
  }
  const std::span<const uint32_t> key_map = rows.get_key_map(entry.batch_index);
  for (size_t index = 0; index < std::min<size_t>(key_map.size(), entry.size); index += 16)
    __builtin_prefetch(&key_map[index]);
}

// A key's index in the granule with index `granule`.
struct GranuleKey {
  uint32_t granule = kUnmappedIndex;
  uint32_t key_index = 0;
};

WINTRAIL_KERNEL void write_rows(const SortedRows& rows, std::span<const SortedRows::Entry> entries,
                                GranuleKey* granule_keys, PartWriter& writer) {
  constexpr ptrdiff_t kPrefetchDistance = 8;
  for (const SortedRows::Entry& entry : entries) {
    if (rows.get_end() - &entry > kPrefetchDistance) {
      const SortedRows::Entry& later = (&entry)[kPrefetchDistance];
      // Vector loads reach into the padding.
#pragma unroll
      for (uint32_t offset = 0; offset <= 320; offset += 64) {
        __builtin_prefetch(later.data + std::min<uint32_t>(offset, later.size + kPaddingBytes));
      }
    }
    if (&entry + 1 != rows.get_end() && (&entry)[1].size > 384) prefetch_long_row(rows, (&entry)[1]);
    // A large row starts a granule, which merges then copy instead of holding it decoded.
    if (entry.size >= kFullGranuleWeight / 2) writer.end_granule();
    GranuleEncoder& encoder = writer.begin_row();
    FieldEncoder& fields = encoder.get_fields();
    BatchRowParser parser({entry.data, entry.size});
    encoder.add_row_key(parser.get_timestamp(), 0, encoder.intern_level(parser.read_level()));
    const std::span<const uint32_t> key_map = rows.get_key_map(entry.batch_index);
    const auto add_field = [&](size_t batch_key, std::string_view value) __attribute__((always_inline)) {
      const uint32_t key = key_map[batch_key];
      if (granule_keys[key].granule != writer.get_granule_count()) {
        const auto type = static_cast<FieldType>(rows.get_keys().get_tags()[key]);
        granule_keys[key] = {writer.get_granule_count(),
                             fields.add_distinct_key({rows.get_keys().get_strings()[key], type})};
      }
      fields.add_field(granule_keys[key].key_index, value);
    };
    const std::string_view message = parser.read_fields(key_map.size(), add_field);
    fields.end_row();
    encoder.get_messages().add_message(message);
  }
}

}  // namespace
}  // namespace columnar

BuiltPart build_part(std::span<const KeyedRows> batches, int64_t insert_time_ns) {
  using namespace columnar;
  const SortedRows rows(batches);
  PartWriter writer(nullptr, kBuildOptions);
  const Buffer<GranuleKey> granule_keys(rows.get_keys().size(), {});
  rows.visit_services([&](std::string_view service, std::span<const SortedRows::Entry> entries) {
    writer.begin_service(service);
    run_kernel<write_rows>(rows, entries, granule_keys.data(), writer);
  });
  BlockKeys block{0, insert_time_ns, {}};
  block.keys.reserve(batches.size());
  for (const KeyedRows& batch : batches) block.keys.push_back(batch.key);
  writer.begin_batch_keys().add_block(block);
  const PartSummary summary = writer.finish(1, insert_time_ns);
  return {summary, SharedBytes(std::string(writer.get_bytes()))};
}

}  // namespace wintrail
