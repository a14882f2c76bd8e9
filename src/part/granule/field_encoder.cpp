#include "part/granule/field_encoder.h"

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
  source.records_.prefetch_after(record);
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

void FieldEncoder::intern_all_keys(const FieldDecoder& source, SourceMap& map) {
  // If keys hardly recur, those of all open sources would restart the table for every granule.
  if (key_table_.get_weight() > kMaxKeyTableWeight / 4) return;
  translated_shape_.resize(source.keys_.size());
  run_kernel<&FieldEncoder::intern_source_keys>(this, source.keys_, list_indexes(source.keys_.size()), map);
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
