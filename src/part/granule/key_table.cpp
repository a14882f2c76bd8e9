#include "part/granule/key_table.h"

#include "part/codec/integer_codec.h"
#include "part/table/name_code.h"

namespace wintrail::columnar {
namespace {

void read_texts(ByteReader& input, size_t count, StringList& dictionary, Buffer<uint32_t>& indexes) {
  read_strings(input, count, dictionary);
  indexes.resize(count);
  read_integers(input, indexes);
  check_format(count == 0 || find_max_value(indexes) < dictionary.size(), "a key refers to no name");
}

WINTRAIL_KERNEL void join_key_paths(const KeyList& keys, StringList& paths) {
  paths.offsets.resize(keys.size() + 1);
  uint64_t byte_count = 0;
  for (size_t key = 0; key < keys.size(); ++key) {
    byte_count += keys.parents[keys.parent_indexes[key]].size() + keys.leaves[keys.leaf_indexes[key]].size();
    paths.offsets[key + 1] = byte_count;
  }
  check_format(byte_count <= kMaxTextBytes, "a granule's paths are too large");
  paths.bytes.resize(byte_count);
  char* output = paths.bytes.data();
  for (size_t key = 0; key < keys.size(); ++key) {
    output = append_padded(output, keys.parents[keys.parent_indexes[key]]);
    output = append_padded(output, keys.leaves[keys.leaf_indexes[key]]);
  }
}

}  // namespace

uint32_t KeyTable::intern_long_name(std::string_view text, uint32_t tag) {
  return run_kernel<&StringDictionary::intern>(&long_names_, text, tag);
}

WINTRAIL_KERNEL void KeyTable::intern_new_names() {
  const auto intern_names = [&](const ShortTextDictionary& names,
                                Buffer<uint32_t>& ids) __attribute__((always_inline)) {
    const std::span<const ShortText> new_names = names.get_entries().subspan(ids.size());
    names_.intern_all(
        new_names.size(), [&](size_t index) { return TaggedText{resolve_name(new_names[index]).text}; },
        ids.extend(new_names.size()));
  };
  intern_names(parents_, parent_name_ids_);
  intern_names(keys_, leaf_name_ids_);
}

Buffer<uint32_t> KeyTable::list_name_ids(std::span<const uint32_t> key_ids) {
  run_kernel<&KeyTable::intern_new_names>(this);
  Buffer<uint32_t> name_ids(2 * key_ids.size());
  for (size_t index = 0; index < key_ids.size(); ++index) {
    name_ids[index] = parent_name_ids_[get_key(key_ids[index]).tag >> kKeyKindBits];
    name_ids[key_ids.size() + index] = leaf_name_ids_[key_ids[index]];
  }
  return name_ids;
}

StringList KeyTable::gather_names(std::span<uint32_t> name_ids) const {
  const Buffer<uint32_t> indexes(names_.size(), UINT32_MAX);
  Buffer<uint32_t> distinct_ids(name_ids.size());
  uint32_t count = 0;
  // Without a branch, because whether a name is new is unpredictable.
  for (uint32_t& id : name_ids) {
    distinct_ids[count] = id;
    uint32_t& index = indexes[id];
    id = index = std::min(index, count);
    count += static_cast<uint32_t>(index == count);
  }
  StringList names;
  run_kernel<gather_strings>(names_.get_strings(), distinct_ids.get_span(0, count), names);
  return names;
}

void KeyTable::write_keys(ByteBuffer& output, std::span<const uint32_t> ids, Effort effort) {
  write_count(output, ids.size());
  const Buffer<uint32_t> name_ids = list_name_ids(ids);
  for (const size_t first : {size_t{0}, ids.size()}) {
    const std::span<uint32_t> indexes = name_ids.get_span(first, ids.size());
    write_strings(output, gather_names(indexes), effort);
    write_integers(output, indexes, effort);
  }
  const Buffer<uint32_t> kinds(ids.size());
  std::ranges::transform(ids, kinds.begin(), [&](uint32_t id) { return get_kind(id); });
  write_integers(output, kinds, effort);
}

std::span<const NameCode> KeyTable::list_name_codes() {
  for (size_t id = name_codes_.size(); id < size(); ++id)
    name_codes_.push_back(NameCoder().append(get_parent(id)).append(get_leaf(id)).get_code());
  return name_codes_;
}

void KeyTable::clear() {
  name_codes_.clear();
  names_.clear(0);
  parent_name_ids_.clear();
  leaf_name_ids_.clear();
  parents_.clear(0);
  keys_.clear(0);
  long_names_.clear(0);
}

void KeyList::read_keys(ByteReader& input) {
  const size_t count = input.read_count();
  read_texts(input, count, parents, parent_indexes);
  read_texts(input, count, leaves, leaf_indexes);
  kinds.resize(count);
  read_integers(input, kinds);
  check_format(find_max_value(kinds) <= kMaxKeyKind, "a field type is unknown");
}

void KeyList::join_paths(StringList& paths) const { run_kernel<join_key_paths>(*this, paths); }

}  // namespace wintrail::columnar
