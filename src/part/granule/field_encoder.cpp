#include "part/codec/integer_codec.h"
#include "part/granule/field_columns.h"
#include "part/granule/id_hash.h"

namespace wintrail::columnar {
namespace {

// A page takes no column after its value bytes and occurrences reach this.
constexpr size_t kFullPageSize = 48 << 10;

// Occurrences and entries, grouped by key and otherwise in order.
struct Columns {
  Columns(size_t key_count, const StringDictionary& dictionary, std::span<const uint32_t> row_entries)
      : entry_offsets(key_count + 1, 0),
        occurrence_offsets(key_count + 1, 0),
        byte_counts(key_count, 0),
        entries(dictionary.size()),
        value_indexes(row_entries.size()) {
    const std::span<const uint32_t> keys = dictionary.get_tags();
    const Buffer<uint32_t> entry_value_indexes(keys.size());
    for (size_t entry = 0; entry < keys.size(); ++entry) {
      entry_value_indexes[entry] = entry_offsets[keys[entry]]++;
      byte_counts[keys[entry]] += dictionary.get_strings()[entry].size();
    }
    convert_counts_to_offsets(entry_offsets);
    for (size_t entry = 0; entry < keys.size(); ++entry) {
      entries[entry_offsets[keys[entry]] + entry_value_indexes[entry]] = entry;
    }
    // Shifted by one, so that scattering turns each column's start into its end.
    const std::span<uint32_t> cursors = occurrence_offsets.get_span(1, key_count);
    for (const uint32_t entry : row_entries) ++cursors[keys[entry]];
    convert_counts_to_offsets(cursors);
    for (const uint32_t entry : row_entries) value_indexes[cursors[keys[entry]]++] = entry_value_indexes[entry];
  }

  std::span<const uint32_t> get_entries(size_t key) const {
    return entries.get_span(entry_offsets[key], entry_offsets[key + 1] - entry_offsets[key]);
  }
  std::span<const uint32_t> get_value_indexes(size_t key) const {
    return value_indexes.get_span(occurrence_offsets[key], occurrence_offsets[key + 1] - occurrence_offsets[key]);
  }

  Buffer<uint32_t> entry_offsets;
  Buffer<uint32_t> occurrence_offsets;
  Buffer<uint32_t> byte_counts;
  Buffer<uint32_t> entries;
  Buffer<uint32_t> value_indexes;
};

// Returns the number of keys in each page.
Buffer<uint32_t> divide_into_pages(const Columns& columns) {
  Buffer<uint32_t> key_counts;
  size_t page_size = kFullPageSize;
  for (size_t key = 0; key < columns.byte_counts.size(); ++key) {
    const size_t column_size = columns.byte_counts[key] + columns.get_value_indexes(key).size();
    if (page_size >= kFullPageSize || column_size >= kFullPageSize) {
      key_counts.push_back(0);
      page_size = 0;
    }
    ++key_counts.back();
    page_size += column_size;
  }
  return key_counts;
}

// Appends the dictionary of each column to one of the lists, and a flag that says which.
WINTRAIL_KERNEL void gather_values(const Columns& columns, const StringList& values, size_t first_key, size_t key_count,
                                   StringList& text_values, StringList& hex_values, Buffer<uint32_t>& hex_flags) {
  for (size_t key = first_key; key < first_key + key_count; ++key) {
    const std::span<const uint32_t> entries = columns.get_entries(key);
    bool is_hex = true;
    for (size_t index = 0; index < entries.size() && is_hex; ++index) is_hex = is_hex_text(values[entries[index]]);
    hex_flags.push_back(static_cast<uint32_t>(is_hex));
    StringList& list = is_hex ? hex_values : text_values;
    list.bytes.reserve_tail(columns.byte_counts[key]);
    for (const uint32_t entry : entries) list.push_back(values[entry]);
  }
}

void write_page(ByteBuffer& output, const Columns& columns, const StringList& values, size_t first_key,
                size_t key_count, Compression compression) {
  for (size_t key = first_key; key < first_key + key_count; ++key) {
    write_dictionary_indexes(output, columns.get_value_indexes(key), {});
  }
  StringList text_values;
  StringList hex_values;
  Buffer<uint32_t> hex_flags;
  run_kernel<gather_values>(columns, values, first_key, key_count, text_values, hex_values, hex_flags);
  write_integers(output, hex_flags);
  write_strings(output, text_values, compression);
  // Distinct hex values have little in common, so a compressor would rarely shrink them.
  write_hex_strings(output, hex_values, Compression::kNone);
}

// Returns each row's keys as varints.
StringList encode_row_shapes(std::span<const uint32_t> row_ends, std::span<const uint32_t> row_entries,
                             const uint32_t* entry_keys, size_t key_count) {
  StringList shapes;
  if (key_count <= 0x80) {
    char* output = shapes.bytes.extend(row_entries.size());
    for (const uint32_t entry : row_entries) *output++ = static_cast<char>(entry_keys[entry]);
    shapes.offsets.append(row_ends);
    return shapes;
  }
  char* const start = shapes.bytes.extend(5 * row_entries.size());
  char* output = start;
  for (size_t field = 0; const uint32_t row_end : row_ends) {
    for (; field < row_end; ++field) output = store_varint(output, entry_keys[row_entries[field]]);
    shapes.offsets.push_back(output - start);
  }
  return shapes;
}

WINTRAIL_KERNEL void intern_shapes(const StringList& all_shapes, StringDictionary& shapes, uint32_t* row_shapes) {
  ShortTextCache cache;
  for (size_t row = 0; row < all_shapes.size(); ++row) row_shapes[row] = cache.intern(all_shapes[row], shapes);
}

}  // namespace

void FieldEncoder::prefetch_fields(const FieldDecoder& source, std::span<const uint32_t> source_indexes,
                                   const uint32_t* key_map, const uint32_t* entry_map) {
  for (const uint32_t index : source_indexes) {
    __builtin_prefetch(&source.get_entries()[index]);
    __builtin_prefetch(&entry_map[index]);
  }
  for (const uint32_t index : source_indexes) {
    const FieldDecoder::Entry& entry = source.get_entries()[index];
    __builtin_prefetch(&key_map[entry.key_index]);
    __builtin_prefetch(&source.get_keys()[entry.key_index]);
    __builtin_prefetch(entry.value_data);
  }
  for (const uint32_t index : source_indexes) {
    const char* path = source.get_keys()[source.get_entries()[index].key_index].path.data();
    __builtin_prefetch(path);
    __builtin_prefetch(path + kPaddingBytes - 1);
  }
}

void FieldEncoder::write_shapes(ByteBuffer& output, Compression compression) const {
  write_strings(output, keys_.get_strings(), compression);
  write_integers(output, keys_.get_tags());
  StringDictionary shapes;
  const Buffer<uint32_t> row_shapes(row_ends_.size());
  run_kernel<intern_shapes>(
      encode_row_shapes(row_ends_, entries_.get_indexes(), entries_.get_dictionary().get_tags().data(), keys_.size()),
      shapes, row_shapes.data());
  write_strings(output, shapes.get_strings(), compression);
  write_dictionary_indexes(output, row_shapes, {});
}

void FieldEncoder::write_sections(ByteBuffer& output, Compression compression,
                                  const std::function<void()>& end_section) const {
  const Columns columns(keys_.size(), entries_.get_dictionary(), entries_.get_indexes());
  const Buffer<uint32_t> key_counts = divide_into_pages(columns);
  write_shapes(output, compression);
  write_integers(output, key_counts);
  end_section();
  size_t first_key = 0;
  for (const uint32_t key_count : key_counts) {
    write_page(output, columns, entries_.get_dictionary().get_strings(), first_key, key_count, compression);
    end_section();
    first_key += key_count;
  }
}

void FieldEncoder::collect_ids(Buffer<uint32_t>& hashes) const {
  collect_id_hashes(entries_.get_dictionary().get_strings(), hashes);
}

void FieldEncoder::clear() {
  keys_.clear();
  entries_.clear();
  row_ends_.clear();
}

}  // namespace wintrail::columnar
