#include "part/granule/shape_list.h"

#include "part/codec/integer_codec.h"

namespace wintrail::columnar {

Buffer<uint32_t> ShapeList::count_occurrences(std::span<const uint32_t> record_shapes, size_t key_count) const {
  const Buffer<uint32_t> use_counts = count_index_uses(record_shapes, size());
  Buffer<uint32_t> counts(key_count, 0);
  for (size_t shape = 0; shape < size(); ++shape) {
    for (const uint32_t use_count = use_counts[shape]; const uint32_t key : (*this)[shape]) counts[key] += use_count;
  }
  return counts;
}

Buffer<uint32_t> ShapeList::list_sizes() const {
  Buffer<uint32_t> sizes(size());
  for (size_t shape = 0; shape < sizes.size(); ++shape) sizes[shape] = (*this)[shape].size();
  return sizes;
}

void ShapeList::write_shapes(ByteBuffer& output, Effort effort) const {
  Buffer<uint32_t> values = list_sizes();
  write_varint(output, values.size());
  write_integers(output, values, effort);
  values.clear();
  values.append(keys);
  write_count(output, values.size());
  write_series(output, values, effort);
}

void ShapeList::read_shapes(ByteReader& input, size_t max_shape_count, size_t key_count) {
  read_offsets(input, max_shape_count);
  read_keys(input, size(), key_count);
}

void ShapeList::read_offsets(ByteReader& input, size_t max_shape_count) {
  offsets.assign(input.read_bounded_varint(max_shape_count) + 1, 0);
  read_integers(input, offsets.get_span(0, size()));
  check_format(convert_counts_to_offsets(offsets) == input.read_count(), "shape sizes disagree with their total");
}

void ShapeList::read_keys(ByteReader& input, size_t shape_count, size_t key_count) {
  keys.resize(offsets[shape_count]);
  read_leading_series(input, offsets.back(), keys);
  check_format(keys.empty() || find_max_value(keys) < key_count, "a shape refers to no key");
}

}  // namespace wintrail::columnar
