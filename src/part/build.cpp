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
constexpr PartWriter::Options kBuildOptions{Effort::kLow, 1024};

// The rows of a block's batches, in sort order.
class SortedRows {
 public:
  struct Entry {
    int64_t timestamp_ns;
    const char* data;
    uint32_t size;
    uint32_t batch_index;
  };

  // Adds the batches' keys and services to `names`.
  SortedRows(std::span<const KeyedRows> batches, StringDictionary& names) : names_(names) {
    size_t byte_count = 0;
    for (const KeyedRows& batch : batches) byte_count += batch.rows.size();
    entries_.reserve_tail(byte_count / 128);
    row_services_.reserve_tail(byte_count / 128);
    for (size_t index = 0; index < batches.size(); ++index) {
      if (index + 1 < batches.size()) prefetch_tables(batches[index + 1].rows.get_view());
      run_kernel<&SortedRows::add_batch>(this, batches[index].rows);
    }
    if (entries_.size() >= UINT32_MAX) throw_failure(ErrorCode::kTooLarge, "a block has {} rows", entries_.size());
    group_by_service(sort_by_time());
  }

  // Calls visit(service, row indexes) for each service, in order.
  template <class Visit>
  void visit_services(Visit visit) const {
    size_t first_row = 0;
    for (const uint32_t service : service_order_) {
      visit(names_.get_strings()[service], order_.get_span(first_row, service_ends_[service] - first_row));
      first_row = service_ends_[service];
    }
  }

  // Row indexes up to this many elements past the end of a service's are valid too.
  static constexpr size_t kLookahead = 24;

  const Entry& get_entry(uint32_t row) const { return entries_[row]; }
  // Maps a batch's name indexes to those of the dictionary.
  std::span<const uint32_t> get_name_map(uint32_t batch_index) const {
    return name_maps_.get_span(name_map_offsets_[batch_index],
                               name_map_offsets_[batch_index + 1] - name_map_offsets_[batch_index]);
  }

 private:
  struct SortKey {
    uint32_t digits;
    uint32_t row;
  };

  // Batches have left the cache since they arrived.
  static void prefetch_tables(std::string_view batch) {
    __builtin_prefetch(batch.data());
    for (size_t offset = 64; offset < std::min<size_t>(batch.size() / 4, 4096); offset += 64) {
      __builtin_prefetch(batch.end() - offset);
    }
  }

  WINTRAIL_KERNEL void add_batch(const SharedBytes& batch) {
    const auto batch_index = static_cast<uint32_t>(name_map_offsets_.size() - 1);
    const BatchReader reader(batch, batch_names_);
    uint32_t* const name_map = name_maps_.extend(batch_names_.size());
    names_.intern_all(batch_names_.size(), [&](size_t index) { return batch_names_[index]; }, name_map);
    name_map_offsets_.push_back(name_maps_.size());
    Entry* entry = entries_.extend(reader.get_row_count());
    uint32_t* service = row_services_.extend(reader.get_row_count());
    reader.visit_rows([&](const BatchRowEntry& row, std::string_view bytes) {
      *entry++ = {row.timestamp_ns, bytes.data(), row.size, batch_index};
      *service++ = name_map[row.service_name_index];
    });
  }

  // Sorts 32 bits of the time offsets at a time, which halves the bytes that move. Most blocks need one round.
  Buffer<SortKey> sort_by_time() const {
    Buffer<SortKey> keys(entries_.size());
    int64_t min_ns = INT64_MAX;
    int64_t max_ns = INT64_MIN;
    bool is_sorted = true;
    for (uint32_t row = 0; row < keys.size(); ++row) {
      const int64_t timestamp_ns = entries_[row].timestamp_ns;
      is_sorted &= timestamp_ns >= max_ns;
      min_ns = std::min(min_ns, timestamp_ns);
      max_ns = std::max(max_ns, timestamp_ns);
      keys[row].row = row;
    }
    const unsigned bit_count = is_sorted ? 0 : std::bit_width(subtract_timestamps(max_ns, min_ns));
    for (unsigned shift = 0; shift < bit_count; shift += 32) {
      for (SortKey& key : keys) key.digits = subtract_timestamps(entries_[key.row].timestamp_ns, min_ns) >> shift;
      radix_sort(keys, std::min(32U, bit_count - shift), [](const SortKey& key) { return key.digits; });
    }
    return keys;
  }

  void group_by_service(std::span<const SortKey> keys) {
    service_ends_.assign(names_.size(), 0);
    for (const uint32_t service : row_services_) ++service_ends_[service];
    for (uint32_t name = 0; name < names_.size(); ++name) {
      if (service_ends_[name] == 0) continue;
      check_format(names_.get_tags()[name] == kServiceKind, "a row's service is a key");
      service_order_.push_back(name);
    }
    std::ranges::sort(service_order_, {}, [&](uint32_t service) { return names_.get_strings()[service]; });
    uint32_t offset = 0;
    for (const uint32_t service : service_order_) offset += std::exchange(service_ends_[service], offset);
    order_.assign(keys.size() + kLookahead, 0);
    for (const SortKey& key : keys) order_[service_ends_[row_services_[key.row]]++] = key.row;
    row_services_ = {};
  }

  StringDictionary& names_;
  Buffer<Entry> entries_;
  Buffer<uint32_t> row_services_;
  Buffer<uint32_t> order_;
  Buffer<uint32_t> service_order_;
  Buffer<uint32_t> service_ends_;
  Buffer<TaggedText> batch_names_;
  Buffer<uint32_t> name_maps_;
  Buffer<uint32_t> name_map_offsets_{1, 0};
};

// Whether the middle rows of a service alternate between batches. It then has several senders, whose batches in
// neighbouring blocks overlap in time too.
bool has_interleaved_batches(const SortedRows& rows, std::span<const uint32_t> order) {
  constexpr size_t kSampleSize = 64;
  if (order.size() < kSampleSize) return false;
  size_t change_count = 0;
  for (size_t index = (order.size() - kSampleSize) / 2 + 1; index < (order.size() + kSampleSize) / 2; ++index) {
    change_count +=
        static_cast<size_t>(rows.get_entry(order[index]).batch_index != rows.get_entry(order[index - 1]).batch_index);
  }
  return change_count >= kSampleSize / 8;
}

constexpr size_t kPrefetchedRowBytes = 256;

// Covers what the prefetch of a row's first lines leaves out.
void prefetch_long_row(const SortedRows::Entry& entry) {
  for (size_t offset = kPrefetchedRowBytes; offset < std::min<size_t>(entry.size + kPaddingBytes, 4096); offset += 64) {
    __builtin_prefetch(entry.data + offset);
  }
}

WINTRAIL_KERNEL void write_rows(const SortedRows& rows, std::span<const uint32_t> order, Buffer<uint32_t>& key_ids,
                                PartWriter& writer) {
  for (const uint32_t& row_index : order) {
    __builtin_prefetch(&rows.get_entry((&row_index)[SortedRows::kLookahead]));
    const SortedRows::Entry& later = rows.get_entry((&row_index)[SortedRows::kLookahead / 2]);
    // Vector loads reach into the padding.
#pragma unroll
    for (uint32_t offset = 0; offset <= kPrefetchedRowBytes; offset += 64) {
      __builtin_prefetch(later.data + std::min<uint32_t>(offset, later.size + kPaddingBytes));
    }
    if (const auto& next = rows.get_entry((&row_index)[2]); next.size > kPrefetchedRowBytes) prefetch_long_row(next);

    const SortedRows::Entry& entry = rows.get_entry(row_index);
    // A large row starts a granule, which merges then copy instead of holding it decoded.
    if (entry.size >= kFullGranuleWeight / 2) writer.end_granule();
    GranuleEncoder& encoder = writer.begin_row();
    FieldEncoder& fields = encoder.get_fields();
    BatchRow row({entry.data, entry.size});
    encoder.add_row_key(entry.timestamp_ns, 0, encoder.intern_level(row.level));
    const std::span<const uint32_t> name_map = rows.get_name_map(entry.batch_index);
    key_ids.resize(row.field_count);
    for (size_t index = 0; index < row.field_count; ++index) {
      key_ids[index] = name_map[row.get_name_index(index, name_map.size())];
    }
    for (size_t index = 0; index < row.hex_count; ++index) fields.add_hex_value(row.rest.read_text());
    encoder.get_messages().add_message(row.rest.get_remaining_bytes());
    const uint32_t shape = fields.intern_shape(key_ids);
    check_format(row.hex_count == fields.get_hex_count(shape), "a row's hex values disagree with its keys");
    fields.add_row(shape, row.record);
  }
}

}  // namespace
}  // namespace columnar

BuiltPart build_part(std::span<const KeyedRows> batches, int64_t insert_time_ns) {
  using namespace columnar;
  PartWriter writer(nullptr, kBuildOptions);
  const SortedRows rows(batches, writer.get_encoder().get_fields().get_key_table());
  Buffer<uint32_t> key_ids;
  rows.visit_services([&](std::string_view service, std::span<const uint32_t> order) {
    writer.begin_service(service, has_interleaved_batches(rows, order));
    run_kernel<write_rows>(rows, order, key_ids, writer);
  });
  BlockKeys block{0, insert_time_ns, {}};
  block.keys.reserve(batches.size());
  for (const KeyedRows& batch : batches) block.keys.push_back(batch.key);
  writer.begin_batch_keys().add_block(block);
  const PartSummary summary = writer.finish(1, insert_time_ns);
  return {summary, SharedBytes(std::string(writer.get_bytes()))};
}

}  // namespace wintrail
