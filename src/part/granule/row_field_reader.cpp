#include "part/granule/row_field_reader.h"

#include "part/codec/dictionary_column.h"
#include "part/codec/integer_codec.h"
#include "part/codec/text_codec.h"

namespace wintrail::columnar {

void RowFieldReader::open_granule(FieldDecoder& decoder) {
  decoder_ = &decoder;
  has_started_ = false;
}

void RowFieldReader::start_reading() {
  decoder_->sections_->read_sections(kShapeSection, decoder_->granule_->location->message_table_section);
  // Only a table's records can be read without the keys of all shapes.
  decoder_->has_table() ? decoder_->read_record_shapes() : decoder_->read_shapes();
  decoder_->read_row_records();
  keys_.assign(decoder_->get_key_count(), {kUnmappedIndex});
  shape_states_.assign(decoder_->shapes_.size(), ShapeState::kUnread);
  paths_.resize(0);
  record_indexes_.assign(decoder_->has_table() ? decoder_->read_record_count() : 0, kUnmappedIndex);
  records_.clear();
  has_leading_records_ = false;
  looked_up_value_count_ = 0;
  has_started_ = true;
}

void RowFieldReader::load_key(uint32_t key) {
  const auto add_key = [&](std::string_view parent, std::string_view leaf, uint32_t kind) {
    const size_t size = parent.size() + leaf.size();
    check_format(paths_.size() + size <= kMaxTextBytes, "a granule's paths are too large");
    keys_[key] = {static_cast<uint32_t>(paths_.size()), static_cast<uint32_t>(size), kind & kMaxKeyKind};
    append_padded(append_padded(paths_.extend(size), parent), leaf);
  };
  if (decoder_->has_table()) {
    const KeyDirectory& keys = decoder_->table_.get_keys();
    const uint32_t index = decoder_->table_keys_[key];
    add_key(keys.get_parent(index), keys.get_leaf(index), keys.get_kind(index));
  } else {
    const KeyList& keys = decoder_->keys_;
    add_key(keys.parents[keys.parent_indexes[key]], keys.leaves[keys.leaf_indexes[key]], keys.kinds[key]);
  }
}

RowFieldReader::ShapeState RowFieldReader::load_shape(uint32_t shape) {
  decoder_->read_shape_keys(shape + 1);
  ShapeState state = ShapeState::kWithoutHexKeys;
  for (const uint32_t key : decoder_->shapes_[shape]) {
    if (keys_[key].path_offset == kUnmappedIndex) load_key(key);
    if (is_hex_kind(keys_[key].kind)) state = ShapeState::kWithHexKeys;
  }
  return state;
}

// Records are in order of first use, and most readers want the rows of one run. So decompression ends with that run's.
std::string_view RowFieldReader::read_whole_record(uint32_t row) {
  const uint32_t record = decoder_->row_records_[row];
  if (!has_leading_records_ && decoder_->layout_ == RecordLayout::kCompressed) {
    const ServiceRun& run = std::ranges::upper_bound(decoder_->granule_->runs, row, {}, &ServiceRun::first_row)[-1];
    const size_t count = find_max_value(decoder_->row_records_.get_span(0, run.first_row + run.row_count)) + 1;
    ByteReader input = decoder_->sections_->load_section(kRecordSection);
    read_leading_strings(input, decoder_->record_shapes_.size(), count, records_);
    has_leading_records_ = true;
  }
  return record < records_.size() ? records_[record] : decoder_->read_records()[record];
}

// The keys of `shape` must have been loaded.
std::string_view RowFieldReader::read_record(uint32_t row, std::span<const uint32_t> shape) {
  // Looking a value up costs as much as assembling this many.
  constexpr size_t kLookupCost = 8;
  const uint32_t record = decoder_->row_records_[row];
  if (decoder_->progress_.has_records) return decoder_->records_[record];
  if (!decoder_->has_table()) return read_whole_record(row);
  if (record_indexes_[record] != kUnmappedIndex) return records_[record_indexes_[record]];
  looked_up_value_count_ += shape.size();
  if (kLookupCost * records_.size() > record_indexes_.size() &&
      kLookupCost * looked_up_value_count_ > decoder_->shapes_.offsets.back()) {
    return decoder_->read_records()[record];
  }
  ByteBuffer& bytes = records_.bytes;
  bytes.resize(records_.offsets.back());
  for (const uint32_t key : shape) keys_[key].rank = 0;
  for (const uint32_t key : shape) {
    Key& loaded = keys_[key];
    if (is_hex_kind(loaded.kind)) continue;
    DecimalText decimal;
    const std::string_view value =
        decoder_->table_.read_value(decoder_->table_keys_[key], record, loaded.rank++, decimal);
    check_format(bytes.size() + value.size() <= kMaxTextBytes, "a granule's records are too large");
    char* const output = bytes.reserve_tail(kMaxRecordLengthBytes + value.size());
    bytes.set_end(append_padded(store_record_length(output, value.size()), value));
  }
  record_indexes_[record] = records_.size();
  records_.offsets.push_back(bytes.size());
  return records_[record_indexes_[record]];
}

std::span<const Field> RowFieldReader::read_fields(uint32_t row) {
  if (!has_started_) start_reading();
  const uint32_t shape_index = decoder_->record_shapes_[decoder_->row_records_[row]];
  ShapeState& state = shape_states_[shape_index];
  if (state == ShapeState::kUnread) {
    const ShapeState loaded = load_shape(shape_index);
    if (loaded == ShapeState::kWithHexKeys) decoder_->read_hex_values();
    state = loaded;
  }
  ByteReader record(read_record(row, decoder_->shapes_[shape_index]));
  const StringList& hex_values = decoder_->hex_values_;
  size_t hex_index = state == ShapeState::kWithHexKeys ? decoder_->hex_offsets_[row] : 0;

  const std::span<const uint32_t> shape = decoder_->shapes_[shape_index];
  fields_.resize(shape.size());
  const Key* const keys = keys_.data();
  const char* const paths = paths_.data();
  for (Field* field = fields_.data(); const uint32_t key_index : shape) {
    const Key key = keys[key_index];
    const bool is_hex = is_hex_kind(key.kind);
    check_format(!is_hex || hex_index < hex_values.size(), "hex counts disagree with their shapes");
    *field++ = {{paths + key.path_offset, key.path_size},
                is_hex ? hex_values[hex_index++] : read_record_value(record),
                get_field_type(key.kind)};
  }
  return fields_;
}

}  // namespace wintrail::columnar
