#include "part/table/key_directory.h"

#include "part/codec/radix_sort.h"
#include "part/table/name_code.h"

wintrail::NameCode wintrail::compute_name_code(std::string_view name) {
  return columnar::NameCoder().append(name).get_code();
}

namespace wintrail::columnar {
namespace {

// The values are part of the format.
enum class NameEncoding : uint8_t { kVerbatim, kCompressed, kCoded };

// Every lookup decodes the names, so they are compressed only if they are many beside the table's cells. Where keys
// hardly share names, decompressing them takes far longer than decoding the arrays too.
NameEncoding select_name_encoding(const StringList& names, size_t key_count, size_t cell_count) {
  constexpr size_t kMinCompressedNameBytes = 768;
  constexpr size_t kCellsPerUncompressedByte = 4;
  if (names.bytes.size() < std::max(kMinCompressedNameBytes, cell_count / kCellsPerUncompressedByte))
    return NameEncoding::kVerbatim;
  return 8 * names.size() >= 7 * key_count ? NameEncoding::kCoded : NameEncoding::kCompressed;
}

}  // namespace

Buffer<uint32_t> sort_table_keys(const TableKeys& keys) {
  struct Item {
    NameCode code;
    uint32_t index;
  };
  const std::span<const NameCode> codes = keys.table.list_name_codes();
  Buffer<Item> items(keys.ids.size());
  for (uint32_t index = 0; index < items.size(); ++index) items[index] = {codes[keys.ids[index]], index};
  radix_sort(items, 64, [](const Item& item) { return static_cast<uint64_t>(item.code); });
  Buffer<uint32_t> order(items.size());
  std::ranges::transform(items, order.begin(), &Item::index);
  return order;
}

void write_key_directory(ByteBuffer& output, const TableKeys& keys, std::span<const uint32_t> order,
                         size_t cell_count) {
  const Buffer<uint32_t> ids(order.size());
  const Buffer<uint32_t> kinds(order.size());
  for (size_t index = 0; index < order.size(); ++index) {
    ids[index] = keys.ids[order[index]];
    kinds[index] = keys.kinds[order[index]];
  }
  const Buffer<uint32_t> indexes = keys.table.list_name_ids(ids);
  const StringList names = keys.table.gather_names(indexes);
  write_varint(output, order.size());
  write_varint(output, names.size());
  const NameEncoding encoding = select_name_encoding(names, order.size(), cell_count);
  write_fixed(output, encoding);
  if (encoding == NameEncoding::kVerbatim) {
    write_text(output, names.bytes.get_view());
  } else {
    write_compressed(output, names.bytes.get_view(), Effort::kHighest);
  }
  if (encoding == NameEncoding::kCoded) {
    write_lengths(output, names, Effort::kHigh);
    convert_indexes_to_ranks(indexes);
    write_ranks(output, indexes.get_span(0, order.size()));
    write_ranks(output, indexes.get_span(order.size(), order.size()));
  } else {
    write_packed_array(output, names.offsets.get_span(1, names.size()));
    write_packed_array(output, indexes.get_span(0, order.size()));
    write_packed_array(output, indexes.get_span(order.size(), order.size()));
  }
  write_packed_array(output, kinds);
}

void KeyDirectory::read_directory(ByteReader& input) {
  const size_t key_count = input.read_bounded_varint(kMaxTextBytes);
  const size_t name_count = input.read_bounded_varint(2 * key_count);
  const auto encoding = static_cast<NameEncoding>(input.read_bounded_varint(uint8_t(NameEncoding::kCoded)));
  if (encoding == NameEncoding::kVerbatim) {
    names_ = input.read_text();
  } else {
    read_compressed(input, decoded_names_.bytes);
    names_ = decoded_names_.bytes.get_view();
  }
  if (encoding == NameEncoding::kCoded) {
    read_coded_arrays(input, name_count, key_count);
  } else {
    name_ends_ = {input, name_count};
    parents_ = {input, key_count};
    leaves_ = {input, key_count};
  }
  kinds_ = {input, key_count};
}

void KeyDirectory::read_coded_arrays(ByteReader& input, size_t name_count, size_t key_count) {
  // The packed kinds follow.
  check_format(key_count <= 8 * input.get_remaining_bytes().size(), "a directory lacks keys");
  read_lengths(input, name_count, decoded_names_);
  decoded_indexes_.resize(2 * key_count);
  read_integers(input, decoded_indexes_.get_span(0, key_count));
  read_integers(input, decoded_indexes_.get_span(key_count, key_count));
  convert_ranks_to_indexes(decoded_indexes_);
  name_ends_ = PackedArray(decoded_names_.offsets.get_span(1, decoded_names_.size()));
  parents_ = PackedArray(decoded_indexes_.get_span(0, key_count));
  leaves_ = PackedArray(decoded_indexes_.get_span(key_count, key_count));
}

std::string_view KeyDirectory::get_name(uint32_t index) const {
  check_format(index < name_ends_.size(), "a key refers to no name");
  const size_t start = index == 0 ? 0 : name_ends_[index - 1];
  const size_t end = name_ends_[index];
  check_format(start <= end && end <= names_.size(), "a name lies outside its directory");
  return names_.substr(start, end - start);
}

std::ranges::iota_view<uint32_t, uint32_t> KeyDirectory::find_keys(NameCode name) const {
  const auto compute_code = [&](uint32_t key) {
    return NameCoder().append(get_parent(key)).append(get_leaf(key)).get_code();
  };
  const std::ranges::iota_view<uint32_t, uint32_t> keys(0, size());
  const uint32_t first = std::ranges::lower_bound(keys, name, {}, compute_code) - keys.begin();
  uint32_t end = first;
  while (end < size() && compute_code(end) == name) ++end;
  return std::views::iota(first, end);
}

bool KeyDirectory::has_name_prefix(std::string_view prefix) const {
  for (uint32_t index = 0; index < name_ends_.size(); ++index) {
    if (get_name(index).starts_with(prefix)) return true;
  }
  return false;
}

void KeyDirectory::list_keys(std::span<const uint32_t> order, KeyList& list) const {
  for (StringList* names : {&list.parents, &list.leaves}) {
    names->clear();
    names->bytes.append(names_);
    for (uint32_t index = 0; index < name_ends_.size(); ++index)
      names->offsets.push_back(get_name(index).end() - names_.begin());
  }
  for (Buffer<uint32_t>* column : {&list.parent_indexes, &list.leaf_indexes, &list.kinds}) column->resize(order.size());
  for (size_t index = 0; index < order.size(); ++index) {
    list.parent_indexes[index] = parents_[order[index]];
    list.leaf_indexes[index] = leaves_[order[index]];
    list.kinds[index] = kinds_[order[index]] & kMaxKeyKind;
    check_format(std::max(list.parent_indexes[index], list.leaf_indexes[index]) < name_ends_.size(),
                 "a key refers to no name");
  }
}

}  // namespace wintrail::columnar
