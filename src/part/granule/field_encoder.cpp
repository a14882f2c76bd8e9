#include "part/codec/integer_codec.h"
#include "part/granule/field_columns.h"
#include "part/granule/id_hash.h"
#include "part/granule/record_codec.h"

namespace wintrail::columnar {
namespace {

// A page takes no column after its value bytes and occurrences reach this.
constexpr size_t kFullPageSize = 48 << 10;
constexpr size_t kMaxKeyTableWeight = 4 << 20;

void check_record_end(const ByteReader& record) {
  check_format(record.empty(), "a record has more values than its shape");
}

// Transposes records, and writes the columns in pages.
class PageWriter {
 public:
  PageWriter(const StringDictionary& records, const ShapeList& shapes, std::span<const uint32_t> kinds)
      : bytes_(records.get_strings().bytes.data()),
        column_offsets_(shapes.count_occurrences(records.get_tags(), kinds)) {
    column_offsets_.push_back(0);
    values_.resize(convert_counts_to_offsets(column_offsets_));
    transpose_records(records, shapes, kinds);
  }

  // Returns the number of keys in each page.
  Buffer<uint32_t> divide_into_pages() const {
    Buffer<uint32_t> key_counts;
    size_t page_size = kFullPageSize;
    for (size_t key = 0; key + 1 < column_offsets_.size(); ++key) {
      // One for each value, plus its bytes.
      size_t column_size = get_column(key).size();
      for (const ValueRange& value : get_column(key)) column_size += value.size;
      if (page_size >= kFullPageSize || column_size >= kFullPageSize) {
        key_counts.push_back(0);
        page_size = 0;
      }
      ++key_counts.back();
      page_size += column_size;
    }
    return key_counts;
  }

  void write_page(ByteBuffer& output, size_t first_key, size_t key_count) {
    Buffer<uint32_t> shared_ranks;
    Buffer<uint32_t> alphabets;
    for (StringList& values : page_values_) values.clear();
    for (size_t key = first_key; key < first_key + key_count; ++key) {
      alphabets.push_back(static_cast<uint32_t>(run_kernel<&PageWriter::intern_column>(this, get_column(key))));
      convert_indexes_to_ranks(indexes_);
      if (indexes_.size() < kMinSeparateColumnSize) {
        shared_ranks.append(indexes_);
      } else {
        write_integers(output, indexes_, Effort::kHigh);
      }
    }
    write_integers(output, shared_ranks, Effort::kHigh);
    write_integers(output, alphabets, Effort::kHigh);
    for (size_t list = 0; list < count_value_lists(alphabets); ++list) {
      write_strings(output, page_values_[list], Effort::kHigh, static_cast<Alphabet>(list));
    }
  }

 private:
  struct ValueRange {
    uint32_t offset;
    uint32_t size;
  };

  void transpose_records(const StringDictionary& records, const ShapeList& shapes, std::span<const uint32_t> kinds) {
    // A hex key has no value. Without a branch, it takes none and overwrites the padding of values_.
    struct Cursor {
      uint32_t position;
      uint32_t mask;
    };
    const Buffer<Cursor> storage(kinds.size());
    Cursor* const cursors = storage.data();
    for (size_t key = 0; key < kinds.size(); ++key) {
      cursors[key] = is_hex_kind(kinds[key]) ? Cursor{static_cast<uint32_t>(values_.size()), 0}
                                             : Cursor{column_offsets_[key], UINT32_MAX};
    }
    ValueRange* const values = values_.data();
    const char* const bytes = bytes_;
    for (size_t index = 0; index < records.size(); ++index) {
      uint32_t offset = records.get_strings().offsets[index];
      const uint32_t end = records.get_strings().offsets[index + 1];
      for (const uint32_t key : shapes[records.get_tags()[index]]) {
        const Cursor cursor = cursors[key];
        ValueRange value{offset - cursor.mask, (static_cast<uint8_t>(bytes[offset]) ^ kLengthByteFlag) & cursor.mask};
        if (value.size >= kLengthContinuesFlag) [[unlikely]] {
          ByteReader rest({bytes + offset, bytes + end});
          const std::string_view text = read_record_value(rest);
          value = {static_cast<uint32_t>(text.data() - bytes), static_cast<uint32_t>(text.size())};
        }
        offset = value.offset + value.size;
        check_format(offset <= end, "a record has fewer values than its shape");
        values[cursor.position] = value;
        cursors[key].position = cursor.position - cursor.mask;
      }
      check_format(offset == end, "a record has more values than its shape");
    }
  }

  std::span<const ValueRange> get_column(size_t key) const {
    return {values_.data() + column_offsets_[key], values_.data() + column_offsets_[key + 1]};
  }

  // Sets indexes_, and returns the distinct values.
  [[gnu::always_inline]] const StringList& intern_values(std::span<const ValueRange> column) {
    const auto get_text = [column, bytes = bytes_](size_t index) {
      return std::string_view(bytes + column[index].offset, column[index].size);
    };
    uint32_t max_size = 0;
    for (const ValueRange& value : column) max_size = std::max(max_size, value.size);
    if (max_size > ShortText::kMaxSize) {
      dictionary_.clear(column.size());
      dictionary_.intern_all(column.size(), [=](size_t index) { return TaggedText{get_text(index)}; }, indexes_.data());
      return dictionary_.get_strings();
    }
    short_dictionary_.clear(column.size());
    short_dictionary_.intern_all(
        column.size(), [=](size_t index) __attribute__((always_inline)) { return ShortText(get_text(index)); },
        indexes_.data());
    short_dictionary_.copy_texts(short_values_);
    return short_values_;
  }

  // Sets indexes_, and appends the distinct values to the list of their alphabet.
  WINTRAIL_KERNEL Alphabet intern_column(std::span<const ValueRange> column) {
    indexes_.resize(column.size());
    if (column.empty()) return Alphabet::kAny;
    const StringList& values = intern_values(column);
    const Alphabet alphabet = select_alphabet(values);
    page_values_[static_cast<size_t>(alphabet)].append(values, 0, values.size());
    return alphabet;
  }

  const char* bytes_;
  // The start of each column in values_, and then the total.
  Buffer<uint32_t> column_offsets_;
  Buffer<ValueRange> values_;
  StringDictionary dictionary_;
  ShortTextDictionary short_dictionary_;
  StringList short_values_;
  Buffer<uint32_t> indexes_;
  std::array<StringList, kAlphabetCount> page_values_;
};

}  // namespace

void FieldEncoder::SourceMap::reset(const FieldDecoder& source) {
  parent_ids.assign(source.keys_.parents.size(), kUnmappedIndex);
  key_ids.assign(source.keys_.size(), kUnmappedIndex);
  shape_handles.assign(source.shapes_.size(), kUnmappedIndex);
  record_handles.assign(source.record_shapes_.size(), kUnmappedIndex);
}

void FieldEncoder::prefetch_rows(const FieldDecoder& source, uint32_t row, uint32_t row_count, const SourceMap& map) {
  prefetch_next_line(&source.row_records_[row]);
  prefetch_next_line(&source.hex_offsets_[row]);
  source.hex_values_.prefetch_after(source.hex_offsets_[row]);
  const uint32_t record = std::ranges::max(source.row_records_.get_span(row, row_count));
  prefetch_next_line(&source.record_shapes_[record]);
  prefetch_next_line(&source.records_.offsets[record]);
  prefetch_next_line(&map.record_handles[record]);
}

uint32_t FieldEncoder::intern_shape(std::span<const uint32_t> key_ids, uint32_t hex_count) {
  const std::string_view bytes(reinterpret_cast<const char*>(key_ids.data()), key_ids.size_bytes());
  const uint32_t shape = run_kernel<&StringDictionary::intern>(&shapes_, bytes, 0);
  if (shape < shape_hex_counts_.size()) return shape;
  shape_hex_counts_.push_back(hex_count);
  add_shape(key_ids);
  return shape;
}

void FieldEncoder::add_shape(std::span<const uint32_t> key_ids) {
  while (key_indexes_.size() < key_table_.size()) key_indexes_.push_back(kUnmappedIndex);
  const std::span<uint32_t> keys(indexed_shapes_.keys.extend(key_ids.size()), key_ids.size());
  indexed_shapes_.offsets.push_back(indexed_shapes_.keys.size());
  key_ids_.reserve_tail(key_ids.size());
  uint32_t key_count = key_ids_.size();
#pragma unroll 4
  for (uint32_t* key = keys.data(); const uint32_t key_id : key_ids) {
    uint32_t index = key_indexes_[key_id];
    if (index == kUnmappedIndex) [[unlikely]] {
      key_ids_[key_count] = key_id;
      index = key_indexes_[key_id] = key_count++;
    }
    *key++ = index;
  }
  key_ids_.set_end(&key_ids_[key_count]);
  for (const uint32_t key_id : key_ids_.get_span(kinds_.size(), key_count - kinds_.size())) {
    kinds_.push_back(key_table_.get_kind(key_id));
    weight_ += key_table_.get_key_weight(key_id);
  }
  weight_ += key_ids.size_bytes();
}

WINTRAIL_KERNEL void FieldEncoder::intern_source_keys(const KeyList& source, std::span<const uint32_t> keys,
                                                      SourceMap& map) {
  for (const uint32_t key : keys) {
    const uint32_t parent = source.parent_indexes[key];
    if (map.parent_ids[parent] == kUnmappedIndex)
      map.parent_ids[parent] = key_table_.intern_parent(source.parents[parent]);
  }
  const auto get_key = [&](size_t index) __attribute__((always_inline)) {
    const uint32_t key = keys[index];
    return key_table_.make_key(map.parent_ids[source.parent_indexes[key]], source.leaves[source.leaf_indexes[key]],
                               source.kinds[key]);
  };
  key_table_.intern_keys(keys.size(), get_key, translated_shape_.data());
  for (size_t index = 0; index < keys.size(); ++index) map.key_ids[keys[index]] = translated_shape_[index];
}

std::span<const uint32_t> FieldEncoder::translate_shape(const FieldDecoder& source, uint32_t source_shape,
                                                        SourceMap& map) {
  const std::span<const uint32_t> keys = source.shapes_[source_shape];
  // Shapes are in order of first use.
  prefetch_bytes(keys.data() + keys.size(), keys.size_bytes());
  translated_shape_.resize(keys.size());
  unmapped_keys_.clear();
  uint32_t* ids = translated_shape_.data();
  const uint32_t* const key_ids = map.key_ids.data();
  // No id has the top bit.
  uint32_t id_bits = 0;
#pragma clang loop vectorize(disable) unroll_count(4)
  for (const uint32_t key : keys) id_bits |= * ids++ = key_ids[key];
  if (id_bits != kUnmappedIndex) return translated_shape_;
  uint32_t* unmapped = unmapped_keys_.reserve_tail(keys.size());
  for (size_t index = 0; index < keys.size(); ++index) {
    *unmapped = keys[index];
    unmapped += static_cast<size_t>(translated_shape_[index] == kUnmappedIndex);
  }
  unmapped_keys_.set_end(unmapped);
  run_kernel<&FieldEncoder::intern_source_keys>(this, source.keys_, unmapped_keys_, map);
  std::ranges::transform(keys, translated_shape_.begin(), [&](uint32_t key) { return map.key_ids[key]; });
  return translated_shape_;
}

void FieldEncoder::write_shapes(ByteBuffer& output, std::span<const uint32_t> run_sizes, Effort effort) const {
  key_table_.write_keys(output, key_ids_, effort);
  Buffer<uint32_t> values(indexed_shapes_.size());
  for (size_t shape = 0; shape < values.size(); ++shape) values[shape] = indexed_shapes_[shape].size();
  write_varint(output, values.size());
  write_integers(output, values, effort);
  values.clear();
  values.append(indexed_shapes_.keys);
  write_count(output, values.size());
  write_series(output, values, effort);

  write_dictionary_indexes(output, records_.get_indexes(), run_sizes, effort);
  write_dictionary_indexes(output, records_.get_dictionary().get_tags(), {}, effort);
}

// Also checks the records, because a malformed row batch must not give a part that no merge can read.
RecordLayout FieldEncoder::write_whole_records(ByteBuffer& output) const {
  const StringList& records = records_.get_dictionary().get_strings();
  const Buffer<uint32_t> value_counts(records.size());
  std::ranges::transform(records_.get_dictionary().get_tags(), value_counts.begin(),
                         [&](uint32_t shape) { return indexed_shapes_[shape].size() - shape_hex_counts_[shape]; });
  if (try_write_referenced_records(output, records, value_counts)) return RecordLayout::kReferenced;
  for (size_t index = 0; index < records.size(); ++index) {
    ByteReader record(records[index]);
    for (size_t count = value_counts[index]; count > 0; --count) read_record_value(record);
    check_record_end(record);
  }
  write_strings(output, records, Effort::kLow);
  return RecordLayout::kCompressed;
}

void FieldEncoder::write_sections(ByteBuffer& output, std::span<const uint32_t> run_sizes, Effort effort,
                                  const std::function<void()>& end_section) const {
  const auto write_hex_section = [&] {
    check_format(run_kernel<is_hex_text>(hex_values_.bytes.get_view()), "a hex value has another character");
    write_strings(output, hex_values_, effort, Alphabet::kHex);
    end_section();
  };
  write_shapes(output, run_sizes, effort);
  if (effort == Effort::kLow) {
    ByteBuffer page;
    write_fixed(output, write_whole_records(page));
    end_section();
    write_hex_section();
    output.append(page);
    return end_section();
  }
  write_fixed(output, RecordLayout::kTransposed);
  PageWriter pages(records_.get_dictionary(), indexed_shapes_, kinds_);
  const Buffer<uint32_t> key_counts = pages.divide_into_pages();
  write_integers(output, key_counts, effort);
  end_section();
  write_hex_section();
  for (size_t first_key = 0; const uint32_t key_count : key_counts) {
    pages.write_page(output, first_key, key_count);
    end_section();
    first_key += key_count;
  }
}

void FieldEncoder::collect_ids(Buffer<uint32_t>& hashes) const {
  collect_word_hashes(hex_values_, hashes);
  collect_id_hashes(records_.get_dictionary().get_strings().bytes.get_view(), hashes);
}

void FieldEncoder::clear() {
  for (const uint32_t key_id : key_ids_) key_indexes_[key_id] = kUnmappedIndex;
  key_ids_.clear();
  kinds_.clear();
  first_shape_handle_ += shapes_.size();
  shapes_.clear();
  indexed_shapes_.keys.clear();
  indexed_shapes_.offsets.resize(1);
  shape_hex_counts_.clear();
  records_.clear();
  hex_values_.clear();
  weight_ = 0;
}

// There are no more shapes than records, so the records' handles are exhausted first.
bool FieldEncoder::needs_restart() const {
  return records_.are_handles_exhausted() || key_table_.get_weight() > kMaxKeyTableWeight;
}

void FieldEncoder::restart() {
  key_table_.clear();
  first_shape_handle_ = 0;
  records_.restart_handles();
}

}  // namespace wintrail::columnar
