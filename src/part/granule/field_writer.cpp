// The methods of FieldEncoder that write sections.
#include "part/codec/integer_codec.h"
#include "part/event_marker.h"
#include "part/file/field_index.h"
#include "part/granule/field_encoder.h"
#include "part/granule/record_codec.h"

namespace wintrail::columnar {

// Also checks the records, because a malformed row batch must not give a part that no merge can read.
RecordLayout FieldEncoder::write_whole_records(ByteBuffer& output, Effort text_effort) const {
  const StringList& records = records_.get_dictionary().get_strings();
  const Buffer<uint32_t> value_counts(records.size());
  std::ranges::transform(records_.get_dictionary().get_tags(), value_counts.begin(),
                         [&](uint32_t shape) { return indexed_shapes_[shape].size() - shape_hex_counts_[shape]; });
  const Buffer<uint8_t> has_marker(shape_hex_counts_.size());
  for (size_t shape = 0; shape < has_marker.size(); ++shape) {
    const std::span<const uint32_t> keys = indexed_shapes_[shape];
    has_marker[shape] = !keys.empty() && is_event_marker(key_table_.get_leaf(key_ids_[keys.back()])) ? 1 : 0;
  }
  size_t marker_count = 0;
  for (const uint32_t shape : records_.get_dictionary().get_tags()) marker_count += has_marker[shape];
  if (try_write_referenced_records(output, records, value_counts, marker_count)) return RecordLayout::kReferenced;
  for (size_t index = 0; index < records.size(); ++index) {
    ByteReader record(records[index]);
    for (size_t count = value_counts[index]; count > 0; --count) read_record_value(record);
    check_format(record.empty(), "a record has more values than its shape");
  }
  write_lengths(output, records, Effort::kLow);
  write_compressed(output, records.bytes.get_view(), text_effort);
  return RecordLayout::kCompressed;
}

void FieldEncoder::write_hex_values(ByteBuffer& output, Effort effort) const {
  check_format(run_kernel<is_hex_text>(hex_values_.bytes.get_view()), "a hex value has another character");
  write_strings(output, hex_values_, effort, Alphabet::kHex);
}

// Sets columns_.
void FieldEncoder::transpose_records(std::span<const uint32_t> key_columns, std::span<const uint32_t> kinds) {
  const StringDictionary& records = records_.get_dictionary();
  const Buffer<uint32_t> key_counts = indexed_shapes_.count_occurrences(records.get_tags(), kinds_.size());
  Buffer<uint32_t> cell_counts(kinds_.size());
  for (size_t key = 0; key < kinds_.size(); ++key) cell_counts[key_columns[key]] = key_counts[key];
  const Buffer<uint32_t> positions = columns_.allocate_cells(std::move(cell_counts));
  // The mask is 0 for a hex key, which takes no value from the record. That avoids an unpredictable branch.
  struct Cursor {
    uint32_t position;
    uint32_t mask;
  };
  const Buffer<Cursor> storage(kinds_.size());
  Cursor* const cursors = storage.data();
  for (size_t key = 0; key < kinds_.size(); ++key)
    cursors[key] = {positions[key_columns[key]], is_hex_kind(kinds_[key]) ? 0 : UINT32_MAX};
  Cell* const cells = columns_.cells.data();
  const char* const bytes = records.get_strings().bytes.data();
  for (uint32_t record = 0; record < records.size(); ++record) {
    uint32_t offset = records.get_strings().offsets[record];
    const uint32_t end = records.get_strings().offsets[record + 1];
    uint32_t hex_rank = 0;
    for (const uint32_t key : indexed_shapes_[records.get_tags()[record]]) {
      const Cursor cursor = cursors[key];
      uint32_t size = (static_cast<uint8_t>(bytes[offset]) ^ kLengthByteFlag) & cursor.mask;
      uint32_t start = offset - cursor.mask;
      if (size >= kLengthContinuesFlag) [[unlikely]] {
        ByteReader rest({bytes + offset, bytes + end});
        const std::string_view text = read_record_value(rest);
        start = text.data() - bytes;
        size = text.size();
      }
      offset = start + size;
      check_format(offset <= end, "a record has fewer values than its shape");
      cells[cursor.position] = {record, (start & cursor.mask) | (hex_rank & ~cursor.mask), size};
      // The processor follows far fewer streams than a table can have columns.
      prefetch_next_line(&cells[cursor.position]);
      hex_rank += cursor.mask + 1;
      cursors[key].position = cursor.position + 1;
    }
    check_format(offset == end, "a record has more values than its shape");
  }
  columns_.intern_values(bytes, kinds, false);
}

void FieldEncoder::write_sections(ByteBuffer& output, std::span<const uint32_t> run_sizes, Effort record_effort,
                                  const std::function<void()>& end_section) {
  key_table_.write_keys(output, key_ids_, Effort::kLow);
  indexed_shapes_.write_shapes(output, Effort::kLow);
  write_dictionary_indexes(output, records_.get_indexes(), run_sizes, Effort::kLow);
  write_dictionary_indexes(output, records_.get_dictionary().get_tags(), {}, Effort::kLow);
  ByteBuffer whole_records;
  write_fixed(output, write_whole_records(whole_records, record_effort));
  end_section();
  write_hex_values(output, Effort::kLow);
  end_section();
  output.append(whole_records);
  end_section();
}

void FieldEncoder::write_table_sections(ByteBuffer& output, std::span<const uint32_t> run_sizes,
                                        const std::function<void()>& end_section) {
  const std::span<const uint32_t> record_shapes = records_.get_dictionary().get_tags();
  // The columns are laid out in directory order, so that writing them reads memory in order.
  const Buffer<uint32_t> key_columns = invert_permutation(sort_table_keys({key_table_, key_ids_, kinds_}));
  const Buffer<uint32_t> column_ids(key_ids_.size());
  const Buffer<uint32_t> column_kinds(key_ids_.size());
  for (size_t key = 0; key < key_ids_.size(); ++key) {
    column_ids[key_columns[key]] = key_ids_[key];
    column_kinds[key_columns[key]] = kinds_[key];
  }
  const TableKeys keys{key_table_, column_ids, column_kinds};
  write_integers(output, key_columns, Effort::kLow);
  indexed_shapes_.write_shapes(output, Effort::kHigh);
  write_dictionary_indexes(output, record_shapes, {}, Effort::kHigh);
  end_section();
  write_hex_values(output, Effort::kHigh);
  end_section();
  write_dictionary_indexes(output, records_.get_indexes(), run_sizes, Effort::kHigh);
  end_section();
  transpose_records(key_columns, column_kinds);
  const Buffer<uint32_t> row_counts = count_index_uses(records_.get_indexes(), record_shapes.size());
  const Buffer<uint32_t> hex_counts(record_shapes.size());
  std::ranges::transform(record_shapes, hex_counts.begin(), [&](uint32_t shape) { return shape_hex_counts_[shape]; });
  const Buffer<uint32_t> cell_counts(record_shapes.size());
  std::ranges::transform(record_shapes, cell_counts.begin(),
                         [&](uint32_t shape) { return indexed_shapes_[shape].size(); });
  write_column_table(output, {keys, list_indexes(key_ids_.size()), columns_, {}, row_counts, hex_counts, cell_counts},
                     end_section);
  collect_field_hashes(keys, columns_, row_counts, field_hashes_);
}

}  // namespace wintrail::columnar
