#include "common/result.h"
#include "common/time.h"
#include "part/codec/radix_sort.h"
#include "part/empty_part.h"
#include "part/part.h"
#include "part/part_writer.h"
#include "part/row_batch_format.h"
#include "part/time_segments.h"

namespace wintrail {
namespace columnar {
namespace {

// An inserted part lives for seconds, and queries for a service's newest lines decode one granule of each. So its
// granules are small and cheaply compressed.
// A query of a small service decodes a whole granule of each unmerged part. See journal/steady-mix.md.
constexpr PartWriter::Options kBuildOptions{Effort::kLow, 512};

size_t count_bytes(std::span<const SharedBytes> batches) {
  size_t byte_count = 0;
  for (const SharedBytes& batch : batches) byte_count += batch.size();
  return byte_count;
}

// The shapes of a block's batches.
class BlockShapes {
 public:
  explicit BlockShapes(FieldEncoder& encoder) : encoder_(encoder) {}

  // Returns an id for the shape.
  [[gnu::always_inline]] uint32_t intern_shape(std::string_view text) {
    if (text.size() > kMaxInternedBytes) return run_kernel<&BlockShapes::add_shape>(this, text);
    const uint32_t index = texts_.intern(text);
    if (index == text_ids_.size()) text_ids_.push_back(run_kernel<&BlockShapes::add_shape>(this, text));
    return text_ids_[index];
  }

  // Returns the shape's index in the encoder's granule.
  [[gnu::always_inline]] uint32_t find_granule_shape(uint32_t id) {
    return encoder_.find_shape(uses_[id].handle, uses_[id].hex_count, [&] { return key_ids_[id]; });
  }

  uint32_t get_hex_count(uint32_t id) const { return uses_[id].hex_count; }

  void prefetch_shape(uint32_t id) const { prefetch_bytes(key_ids_[id].data(), key_ids_[id].size_bytes()); }

 private:
  struct ShapeUse {
    uint32_t handle;
    uint32_t hex_count;
  };

  // Longer shapes are often all distinct, and copying them costs more than parsing one again for each batch.
  static constexpr size_t kMaxInternedBytes = 512;

  WINTRAIL_KERNEL uint32_t add_shape(std::string_view text) {
    KeyTable& table = encoder_.get_key_table();
    // A key takes at least two bytes.
    ShortText* const keys = keys_.reserve_tail(text.size() / 2);
    ShortText* key = keys;
    uint32_t hex_count = 0;
    uint32_t parent_id = table.intern_parent(text.substr(0, 0));
    visit_shape_keys(
        text, [&](std::string_view parent) __attribute__((always_inline)) { parent_id = table.intern_parent(parent); },
        [&](std::string_view leaf, uint32_t kind) __attribute__((always_inline)) {
          *key++ = table.make_key(parent_id, leaf, kind);
          hex_count += static_cast<uint32_t>(is_hex_kind(kind));
        });
    table.intern_keys(key - keys, [keys](size_t index) { return keys[index]; }, key_ids_.keys.extend(key - keys));
    key_ids_.offsets.push_back(key_ids_.keys.size());
    uses_.push_back({kUnmappedIndex, hex_count});
    return uses_.size() - 1;
  }

  FieldEncoder& encoder_;
  StringDictionary texts_;
  Buffer<uint32_t> text_ids_;
  ShapeList key_ids_;
  Buffer<ShapeUse> uses_;
  // Only its capacity is used.
  Buffer<ShortText> keys_;
};

// The rows of a block's batches, in sort order.
class SortedRows {
 public:
  // The ordinary rows, the earlier ones and the later ones.
  static constexpr size_t kSegmentCount = 3;

  struct Entry {
    int64_t timestamp_ns;
    const char* data;
    uint32_t size;
    uint32_t shape_id;
  };

  SortedRows(const BlockRows& block, BlockShapes& shapes) {
    const std::span<const SharedBytes> batches = block.batches;
    const size_t byte_count = count_bytes(batches);
    entries_.reserve_tail(byte_count / 128);
    origins_.reserve_tail(byte_count / 128);
    for (uint32_t index = 0, piece_index = 0; index < batches.size(); ++index) {
      if (index + 2 < batches.size()) BatchReader::prefetch_trailer(batches[index + 2].get_view());
      if (index + 1 < batches.size()) BatchReader::prefetch_tables(batches[index + 1].get_view());
      reader_.open_batch(batches[index].get_view());
      piece_index = run_kernel<&SortedRows::add_batch>(this, index, std::span(block.pieces), piece_index, shapes);
    }
    if (entries_.size() >= UINT32_MAX) throw_failure(ErrorCode::kTooLarge, "a block has {} rows", entries_.size());
    const Buffer<SortKey> keys = sort_by_time();
    const std::span<const SortKey> ordinary = find_ordinary_rows(keys);
    order_.reserve_tail(keys.size());
    group_by_service(ordinary, segment_groups_[0]);
    group_by_service({keys.begin(), ordinary.data()}, segment_groups_[1]);
    group_by_service({ordinary.data() + ordinary.size(), keys.end()}, segment_groups_[2]);
    Buffer<Entry> sorted(keys.size());
    for (size_t index = 0; index < order_.size(); ++index) {
      __builtin_prefetch(&entries_[order_[std::min(index + 32, order_.size() - 1)]]);
      sorted[index] = entries_[order_[index]];
    }
    entries_.swap(sorted);
  }

  std::span<const Entry> get_entries() const { return entries_; }

  Buffer<uint32_t> list_batch_indexes() const {
    Buffer<uint32_t> indexes(order_.size());
    for (size_t row = 0; row < order_.size(); ++row) indexes[row] = origins_[order_[row]].batch_index;
    return indexes;
  }

  // Calls visit(service, entries, whether they are interleaved) for each service of a time segment, in order.
  template <class Visit>
  void visit_services(size_t segment_index, Visit visit) const {
    for (const auto& [service, first_row, row_count, sort_key] : segment_groups_[segment_index]) {
      visit(services_.get_strings()[service], entries_.get_span(first_row, row_count),
            has_interleaved_batches(order_.get_span(first_row, row_count)));
    }
  }

 private:
  struct ServiceGroup {
    uint32_t service;
    uint32_t first_row;
    uint32_t row_count;
    uint64_t sort_key;
  };
  struct Origin {
    uint32_t service;
    uint32_t batch_index;  // In BlockRows::pieces.
  };
  struct SortKey {
    uint32_t digits;
    uint32_t row;
  };

  // Adds the batch's pieces, which start at `piece_index`. Returns the index of the next one.
  WINTRAIL_KERNEL uint32_t add_batch(uint32_t batch_index, std::span<const BlockRows::Piece> pieces,
                                     uint32_t piece_index, BlockShapes& shapes) {
    const std::span<const std::string_view> services = reader_.get_services();
    service_ids_.resize(services.size());
    services_.intern_all(
        services.size(), [&](size_t index) { return TaggedText{services[index]}; }, service_ids_.data());
    shape_ids_.clear();
    for (const std::string_view shape : reader_.get_shapes()) shape_ids_.push_back(shapes.intern_shape(shape));
    const size_t batch_row_count = reader_.get_row_count();
    Entry* const entries = entries_.reserve_tail(batch_row_count);
    Origin* const origins = origins_.reserve_tail(batch_row_count);
    size_t count = 0;
    reader_.visit_rows([&](const BatchRowEntry& row, std::string_view bytes) {
      entries[count] = {row.timestamp_ns, bytes.begin(), row.size, shape_ids_[row.shape_index]};
      origins[count++].service = service_ids_[row.service_index];
    });
    count = 0;
    for (; piece_index < pieces.size() && pieces[piece_index].batch_index == batch_index; ++piece_index) {
      const BlockRows::Piece& piece = pieces[piece_index];
      const size_t row_count = piece.row_count == BlockRows::kAllRows ? batch_row_count : piece.row_count;
      check_format(piece.first_row >= count && piece.first_row + row_count <= batch_row_count,
                   "a piece is outside its row batch");
      if (piece.first_row > count) [[unlikely]] {
        std::copy_n(entries + piece.first_row, row_count, entries + count);
        std::copy_n(origins + piece.first_row, row_count, origins + count);
      }
      for (const size_t end = count + row_count; count < end; ++count) origins[count].batch_index = piece_index;
    }
    entries_.set_end(entries + count);
    origins_.set_end(origins + count);
    return piece_index;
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

  // `keys` are in time order.
  std::span<const SortKey> find_ordinary_rows(std::span<const SortKey> keys) const {
    constexpr size_t kMaxSampleSize = 128;
    if (keys.empty()) return keys;
    const auto get_timestamp = [&](const SortKey& key) { return entries_[key.row].timestamp_ns; };
    const Buffer<int64_t> sample(std::min(keys.size(), kMaxSampleSize));
    for (size_t index = 0; index < sample.size(); ++index)
      sample[index] = get_timestamp(keys[index * keys.size() / sample.size()]);
    const TimeWindow window = find_ordinary_window(sample, (sample.size() + 1) / 2);
    return {std::ranges::lower_bound(keys, window.min_ns, {}, get_timestamp),
            std::ranges::upper_bound(keys, window.max_ns, {}, get_timestamp)};
  }

  // Appends the rows of `keys` to order_.
  void group_by_service(std::span<const SortKey> keys, Buffer<ServiceGroup>& groups) {
    if (keys.empty()) return;
    const Buffer<uint32_t> cursors(services_.size(), 0);
    const Buffer<uint32_t> row_services(keys.size());
    for (size_t index = 0; index < keys.size(); ++index)
      ++cursors[row_services[index] = origins_[keys[index].row].service];
    for (uint32_t service = 0; service < services_.size(); ++service) {
      if (cursors[service] > 0) groups.push_back({service, 0, cursors[service], 0});
    }
    sort_groups(groups);
    for (uint32_t row = order_.size(); ServiceGroup & group : groups)
      cursors[group.service] = group.first_row = std::exchange(row, row + group.row_count);
    order_.extend(keys.size());
    for (size_t index = 0; index < keys.size(); ++index) order_[cursors[row_services[index]]++] = keys[index].row;
  }

  // Sorts by the 8 bytes after those that all services share, and compares texts only where these are equal.
  void sort_groups(Buffer<ServiceGroup>& groups) const {
    const auto get_service = [&](const ServiceGroup& group) { return services_.get_strings()[group.service]; };
    std::string_view prefix = get_service(groups[0]);
    for (const ServiceGroup& group : groups)
      prefix = {prefix.begin(), std::ranges::mismatch(prefix, get_service(group)).in1};
    for (ServiceGroup& group : groups) group.sort_key = load_sort_key(get_service(group), prefix.size());
    radix_sort(groups, 64, [](const ServiceGroup& group) { return group.sort_key; });
    for (ServiceGroup* first = groups.begin(); first != groups.end();) {
      ServiceGroup* const end = std::find_if(
          first + 1, groups.end(), [&](const ServiceGroup& group) { return group.sort_key != first->sort_key; });
      if (end - first > 1) std::ranges::sort(first, end, is_padded_text_less, get_service);
      first = end;
    }
  }

  // Whether the middle rows of a service alternate between batches. It then has several senders, whose batches in
  // neighbouring blocks overlap in time too.
  bool has_interleaved_batches(std::span<const uint32_t> rows) const {
    constexpr size_t kSampleSize = 64;
    if (rows.size() < kSampleSize) return false;
    const auto sample = rows.subspan((rows.size() - kSampleSize) / 2, kSampleSize);
    size_t change_count = 0;
    for (size_t index = 1; index < sample.size(); ++index) {
      change_count +=
          static_cast<size_t>(origins_[sample[index]].batch_index != origins_[sample[index - 1]].batch_index);
    }
    return change_count >= kSampleSize / 8;
  }

  // In input order until they are sorted.
  Buffer<Entry> entries_;
  // In input order.
  Buffer<Origin> origins_;
  // The input position of each sorted row.
  Buffer<uint32_t> order_;
  StringDictionary services_;
  std::array<Buffer<ServiceGroup>, kSegmentCount> segment_groups_;

  // The current batch, and the ids of the texts in its lists.
  BatchReader reader_;
  Buffer<uint32_t> service_ids_;
  Buffer<uint32_t> shape_ids_;
};

// Rows are scattered over thousands of pages, and a prefetch that misses the TLB stalls the processor. Prefetching a
// group of rows at once overlaps the page walks.
class RowPrefetcher {
 public:
  RowPrefetcher(std::span<const SortedRows::Entry> entries, const BlockShapes& shapes)
      : shapes_(shapes), trigger_(entries.data()), next_(entries.data()), end_(entries.data() + entries.size()) {}

  [[gnu::always_inline]] void prefetch_after(const SortedRows::Entry& entry) {
    if (&entry >= trigger_) [[unlikely]] {
      prefetch_group();
    }
    if (&entry + 1 != end_ && (&entry)[1].size > kLeadingBytes) prefetch_rest((&entry)[1]);
  }

 private:
  static constexpr ptrdiff_t kGroupSize = 16;
  static constexpr size_t kLeadingBytes = 256;

  void prefetch_group() {
    const std::span group(next_, std::min(kGroupSize, end_ - next_));
    for (const SortedRows::Entry& entry : group) __builtin_prefetch(entry.data);
    for (const SortedRows::Entry& entry : group) {
      // Vector loads reach into the padding.
#pragma unroll
      for (size_t offset = 64; offset <= kLeadingBytes; offset += 64) {
        __builtin_prefetch(entry.data + std::min<size_t>(offset, entry.size + kPaddingBytes));
      }
    }
    trigger_ = group.empty() ? end_ : next_ + (group.size() / 2);
    next_ += group.size();
  }

  void prefetch_rest(const SortedRows::Entry& entry) const {
    shapes_.prefetch_shape(entry.shape_id);
    prefetch_bytes(entry.data + kLeadingBytes, entry.size - kLeadingBytes);
  }

  const BlockShapes& shapes_;
  const SortedRows::Entry* trigger_;
  const SortedRows::Entry* next_;
  const SortedRows::Entry* end_;
};

WINTRAIL_KERNEL void write_rows(std::span<const SortedRows::Entry> entries, RowPrefetcher& prefetcher,
                                BlockShapes& shapes, PartWriter& writer) {
  for (const SortedRows::Entry& entry : entries) {
    prefetcher.prefetch_after(entry);
    // A large row starts a granule, which merges then copy instead of holding it decoded.
    if (entry.size >= kFullGranuleWeight / 2) writer.end_granule();
    GranuleEncoder& encoder = writer.begin_row();
    FieldEncoder& fields = encoder.get_fields();
    BatchRow row({entry.data, entry.size});
    encoder.add_row_key(entry.timestamp_ns, 0, encoder.intern_level(row.level));
    const uint32_t shape = shapes.find_granule_shape(entry.shape_id);
    for (size_t count = shapes.get_hex_count(entry.shape_id); count > 0; --count)
      fields.add_hex_value(row.rest.read_text());
    encoder.get_messages().add_message(row.rest.get_remaining_bytes());
    fields.add_row(shape, row.record);
  }
}

// The pieces of one batch share its key, so their sizes and the time count too.
uint64_t derive_salt(const BlockRows& block, int64_t insert_time_ns) {
  ByteBuffer identity;
  write_fixed(identity, insert_time_ns);
  for (size_t key_index = 0; const BlockRows::Piece& piece : block.pieces) {
    write_fixed(identity, block.keys[std::exchange(key_index, key_index + piece.key_count)]);
    write_fixed<uint64_t>(identity, block.batches[piece.batch_index].size());
  }
  return compute_checksum(identity.get_view());
}

}  // namespace
}  // namespace columnar

BuiltPart build_part(std::span<const KeyedRows> batches, int64_t insert_time_ns, std::optional<int64_t> window_end_ns,
                     bool may_use_row_codec) {
  BlockRows block{.may_use_row_codec = may_use_row_codec};
  for (const KeyedRows& batch : batches) {
    block.batches.push_back(batch.rows);
    block.add_piece(batch.key, batch.omission_keys);
  }
  return build_part(block, insert_time_ns, window_end_ns);
}

BuiltPart build_part(const BlockRows& block, int64_t insert_time_ns, std::optional<int64_t> window_end_ns) {
  using namespace columnar;
  PartWriter::Options options = kBuildOptions;
  options.may_use_row_codec = block.may_use_row_codec;
  PartWriter writer(nullptr, derive_salt(block, insert_time_ns), options);
  writer.reserve_bytes(count_bytes(block.batches) / 4);
  BlockShapes shapes(writer.get_encoder().get_fields());
  const SortedRows rows(block, shapes);
  RowPrefetcher prefetcher(rows.get_entries(), shapes);
  for (size_t segment = 0; segment < SortedRows::kSegmentCount; ++segment) {
    rows.visit_services(segment,
                        [&](std::string_view service, std::span<const SortedRows::Entry> entries, bool is_interleaved) {
                          if (entries.size() >= kBuildOptions.min_granule_rows) writer.end_granule();
                          writer.begin_service(service, is_interleaved);
                          run_kernel<write_rows>(entries, prefetcher, shapes, writer);
                        });
    writer.end_segment(segment > 0);
  }
  BatchKeyWriter& key_writer = writer.begin_batch_keys();
  writer.add_row_origins(block.pieces, rows.list_batch_indexes());
  key_writer.add_block({0, insert_time_ns, block.keys});
  PartSummary summary = writer.finish(1, window_end_ns.value_or(insert_time_ns));
  // The encoder has searched only its dictionaries, while they were in the cache.
  summary.may_have_id_after_escape = writer.get_encoder().may_have_written_escape() &&
                                     std::ranges::any_of(block.batches, [](const SharedBytes& batch) {
                                       return has_id_after_escape(batch.get_view());
                                     });
  return {summary, share_bytes(writer.take_bytes())};
}

BuiltPart build_empty_part(uint32_t block_count, std::span<const BlockKeys> block_keys, int64_t window_end_ns,
                           uint64_t salt) {
  columnar::PartWriter writer(nullptr, salt, columnar::kBuildOptions);
  columnar::BatchKeyWriter& key_writer = writer.begin_batch_keys();
  for (const BlockKeys& block : block_keys) key_writer.add_block(block);
  const PartSummary summary = writer.finish(block_count, window_end_ns);
  return {summary, share_bytes(writer.take_bytes())};
}

}  // namespace wintrail
