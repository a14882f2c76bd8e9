#include "part/granule/key_table.h"

#include "part/codec/integer_codec.h"
#include "part/table/name_code.h"

namespace wintrail::columnar {
namespace {

WINTRAIL_KERNEL void intern_texts(std::span<const std::string_view> texts, StringDictionary& dictionary,
                                  uint32_t* indexes) {
  dictionary.intern_all(texts.size(), [&](size_t index) { return TaggedText{texts[index]}; }, indexes);
}

void write_texts(ByteBuffer& output, std::span<const std::string_view> texts, Effort effort) {
  StringDictionary dictionary;
  const Buffer<uint32_t> indexes(texts.size());
  run_kernel<intern_texts>(texts, dictionary, indexes.data());
  write_strings(output, dictionary.get_strings(), effort);
  write_integers(output, indexes, effort);
}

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

// Equals write_texts, but parents have ids already.
void KeyTable::write_parents(ByteBuffer& output, std::span<const uint32_t> ids, Effort effort) const {
  const Buffer<uint32_t> parent_indexes(parents_.size(), UINT32_MAX);
  StringList parents;
  Buffer<uint32_t> indexes;
  for (const uint32_t id : ids) {
    uint32_t& index = parent_indexes[get_key(id).tag >> kKeyKindBits];
    if (index == UINT32_MAX) {
      index = parents.size();
      parents.push_back(get_parent(id));
    }
    indexes.push_back(index);
  }
  write_strings(output, parents, effort);
  write_integers(output, indexes, effort);
}

void KeyTable::write_keys(ByteBuffer& output, std::span<const uint32_t> ids, Effort effort) const {
  write_count(output, ids.size());
  write_parents(output, ids, effort);
  const Buffer<std::string_view> texts(ids.size());
  std::ranges::transform(ids, texts.begin(), [&](uint32_t id) { return get_key(id).text; });
  write_texts(output, texts, effort);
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
