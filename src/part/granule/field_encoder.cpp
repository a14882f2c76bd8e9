#include "part/granule/field_encoder.h"

#include "part/codec/appender.h"
#include "part/codec/integer_codec.h"
#include "part/granule/id_hash.h"
#include "part/table/name_code.h"

namespace wintrail::columnar {
namespace {

constexpr size_t kMaxKeyTableWeight = 4 << 20;

RowTraits describe_key(std::string_view parent, std::string_view leaf) {
  static constexpr auto kLevel = NameCoder().append("level").get_code();
  static constexpr auto kDetectedLevel = NameCoder().append("detected_level").get_code();
  static constexpr auto kService = NameCoder().append("service").get_code();
  static constexpr auto kServiceName = NameCoder().append("service_name").get_code();
  const auto has_name = [&](NameCode name) {
    return NameCoder::can_end_with(name, leaf) && NameCoder().append(parent).append(leaf).get_code() == name;
  };
  return {false,
          is_stream_label(parent),
          has_name(kLevel),
          has_name(kDetectedLevel),
          has_name(kService),
          has_name(kServiceName)};
}

}  // namespace

void FieldEncoder::Source::reset_handles() {
  const FieldDecoder& source = *decoder;
  parent_ids.assign(source.keys_.parents.size(), kUnmappedIndex);
  key_ids.assign(source.keys_.size(), kUnmappedIndex);
  shape_handles.assign(source.shapes_.size(), kUnmappedIndex);
  record_handles.assign(source.record_shapes_.size(), kUnmappedIndex);
}

size_t FieldEncoder::Source::bound_row_weight() const {
  const FieldDecoder& source = *decoder;
  const size_t field_weight = 1 + sizeof(uint32_t) + KeyTable::kKeyWeight + find_max_gap(source.keys_.parents.offsets) +
                              find_max_gap(source.keys_.leaves.offsets);
  return DictionaryColumn::bound_weight(find_max_gap(source.records_.offsets)) +
         (find_max_gap(source.shapes_.offsets) * field_weight) +
         (find_max_gap(source.hex_offsets_) * (sizeof(uint32_t) + find_max_gap(source.hex_values_.offsets)));
}

void FieldEncoder::Source::prefetch_rows(uint32_t row, uint32_t row_count) const {
  const FieldDecoder& source = *decoder;
  prefetch_next_line(&source.row_records_[row]);
  prefetch_next_line(&source.hex_offsets_[row]);
  source.hex_values_.prefetch_after(source.hex_offsets_[row]);
  const uint32_t record = std::ranges::max(source.row_records_.get_span(row, row_count));
  prefetch_next_line(&source.record_shapes_[record]);
  prefetch_next_line(&source.records_.offsets[record]);
  prefetch_next_line(&record_handles[record]);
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

WINTRAIL_KERNEL void FieldEncoder::intern_source_keys(Source& source, std::span<const uint32_t> keys) {
  const KeyList& list = source.decoder->keys_;
  for (const uint32_t key : keys) {
    const uint32_t parent = list.parent_indexes[key];
    if (source.parent_ids[parent] == kUnmappedIndex) source.parent_ids[parent] = key_table_.intern_parent(list.parents[parent]);
  }
  const auto get_key = [&](size_t index) __attribute__((always_inline)) {
    const uint32_t key = keys[index];
    return key_table_.make_key(source.parent_ids[list.parent_indexes[key]], list.leaves[list.leaf_indexes[key]],
                               list.kinds[key]);
  };
  key_table_.intern_keys(keys.size(), get_key, translated_shape_.data());
  for (size_t index = 0; index < keys.size(); ++index) source.key_ids[keys[index]] = translated_shape_[index];
}

void FieldEncoder::intern_all_keys(Source& source) {
  // If keys hardly recur, those of all open sources would restart the table for every granule.
  if (key_table_.get_weight() > kMaxKeyTableWeight / 4) return;
  translated_shape_.resize(source.key_ids.size());
  run_kernel<&FieldEncoder::intern_source_keys>(this, source, list_indexes(source.key_ids.size()));
}

std::span<const uint32_t> FieldEncoder::translate_shape(Source& source, uint32_t source_shape) {
  const std::span<const uint32_t> keys = source.decoder->shapes_[source_shape];
  // Shapes are in order of first use.
  prefetch_bytes(keys.data() + keys.size(), keys.size_bytes());
  translated_shape_.resize(keys.size());
  unmapped_keys_.clear();
  uint32_t* ids = translated_shape_.data();
  const uint32_t* const key_ids = source.key_ids.data();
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
  run_kernel<&FieldEncoder::intern_source_keys>(this, source, unmapped_keys_);
  std::ranges::transform(keys, translated_shape_.begin(), [&](uint32_t key) { return source.key_ids[key]; });
  return translated_shape_;
}

WINTRAIL_KERNEL void FieldEncoder::copy_columns(std::span<Source* const> sources, const uint32_t* rows) {
  {
    StringAppender hex_values(hex_values_);
    for (size_t index = 0; index < sources.size(); ++index) {
      const FieldDecoder& source = *sources[index]->decoder;
      const uint32_t* const offsets = &source.hex_offsets_[rows[index]];
      hex_values.append(source.hex_values_, offsets[0], offsets[1] - offsets[0]);
    }
  }
  size_t field_count = 0;
  records_.add_cached_texts(sources.size(), [&, sources, rows](size_t index) __attribute__((always_inline)) {
    Source& source = *sources[index];
    const FieldDecoder& decoder = *source.decoder;
    const size_t record = decoder.row_records_[rows[index]];
    const size_t source_shape = decoder.record_shapes_[record];
    const uint32_t shape = find_shape(source.shape_handles[source_shape], decoder.hex_offsets_[size_t{rows[index]} + 1] - decoder.hex_offsets_[rows[index]], [&] { return translate_shape(source, source_shape); });
    field_count += decoder.shapes_[source_shape].size();
    return DictionaryColumn::CachedText{decoder.records_[record], shape, source.record_handles[record]};
  });
  weight_ += field_count;
}

void FieldEncoder::copy_rows(std::span<Source* const> sources, const uint32_t* rows) {
  run_kernel<&FieldEncoder::copy_columns>(this, sources, rows);
}

void FieldEncoder::describe_keys(RowTraits& traits) {
  for (size_t id = key_traits_.size(); id < key_table_.size(); ++id) {
    key_traits_.push_back(encode_traits(describe_key(key_table_.get_parent(id), key_table_.get_leaf(id))));
  }
  uint32_t bits = encode_traits(traits);
  for (const uint32_t id : key_ids_) bits |= key_traits_[id];
  traits = decode_traits(bits);
}

void FieldEncoder::collect_ids(Buffer<uint32_t>& hashes, bool includes_paths) const {
  collect_word_hashes(hex_values_, hashes);
  // The distinct values are fewer than the records', but only the records have separators between them.
  collect_id_hashes(records_.get_dictionary().get_strings().bytes.get_view(), hashes);
  hashes.append(field_hashes_);
  if (!includes_paths) return;
  for (const uint32_t id : key_ids_) {
    collect_id_hashes(key_table_.get_parent(id), hashes);
    collect_id_hashes(key_table_.get_leaf(id), hashes);
  }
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
  field_hashes_.clear();
  weight_ = 0;
}

// There are no more shapes than records, so the records' handles are exhausted first.
bool FieldEncoder::needs_restart() const {
  return records_.are_handles_exhausted() || key_table_.get_weight() > kMaxKeyTableWeight;
}

void FieldEncoder::restart() {
  key_table_.clear();
  key_traits_.clear();
  first_shape_handle_ = 0;
  records_.restart_handles();
}

}  // namespace wintrail::columnar
