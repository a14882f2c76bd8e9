#include "part/granule/row_field_reader.h"

#include "part/codec/dictionary_column.h"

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

// The keys of `shape` must have been loaded.
std::string_view RowFieldReader::read_record(uint32_t record, std::span<const uint32_t> shape) {
  // Looking a value up costs as much as assembling this many.
  constexpr size_t kLookupCost = 8;
  if (decoder_->progress_.has_records) return decoder_->records_[record];
  if (!decoder_->has_table()) return decoder_->read_records()[record];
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
  const uint32_t record_index = decoder_->row_records_[row];
  const uint32_t shape_index = decoder_->record_shapes_[record_index];
  ShapeState& state = shape_states_[shape_index];
  if (state == ShapeState::kUnread) {
    const ShapeState loaded = load_shape(shape_index);
    if (loaded == ShapeState::kWithHexKeys) decoder_->read_hex_values();
    state = loaded;
  }
  ByteReader record(read_record(record_index, decoder_->shapes_[shape_index]));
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
