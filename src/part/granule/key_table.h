// The keys of fields. A path is held as its parent, which runs through the last kPathSeparator, and its leaf. Nested
// events have thousands of paths but far fewer parents and leaves, so a granule stores a dictionary of each.
#pragma once

#include <cstdint>
#include <span>
#include <string_view>

#include "part/codec/effort.h"
#include "part/codec/short_text_dictionary.h"
#include "part/column.h"
#include "part/granule/field_record.h"

namespace wintrail::columnar {

// Assigns ids to keys, in order of first use. All texts must be padded.
class KeyTable {
 public:
  size_t size() const { return keys_.size(); }

  // Returns the parent's id.
  [[gnu::always_inline]] uint32_t intern_parent(std::string_view parent) {
    return parents_.intern(make_name(parent, 0));
  }
  [[gnu::always_inline]] ShortText make_key(uint32_t parent_id, std::string_view leaf, uint32_t kind) {
    return make_name(leaf, (parent_id << kKeyKindBits) | kind);
  }
  // Sets ids[i] to the id of get_key(i), which is a result of make_key.
  template <class GetKey>
  [[gnu::always_inline]] void intern_keys(size_t count, GetKey get_key, uint32_t* ids) {
    keys_.intern_all(count, get_key, ids);
  }

  uint32_t get_kind(uint32_t id) const { return get_key(id).tag & kMaxKeyKind; }
  std::string_view get_parent(uint32_t id) const {
    return resolve_name(parents_.get_entries()[get_key(id).tag >> kKeyKindBits]).text;
  }
  std::string_view get_leaf(uint32_t id) const { return get_key(id).text; }
  // One for each id. Each is computed once.
  std::span<const NameCode> list_name_codes();
  // Estimates the memory of a decoded key.
  size_t get_key_weight(uint32_t id) const { return kKeyWeight + get_parent(id).size() + get_key(id).text.size(); }
  size_t get_weight() const {
    return long_names_.get_strings().bytes.size() + (kKeyWeight * (parents_.size() + size()));
  }

  // Returns the parents of `key_ids` and then their leaves, as numbers that are equal for equal names.
  Buffer<uint32_t> list_name_ids(std::span<const uint32_t> key_ids);
  // Returns the distinct names in order of first use, and replaces each of `name_ids` by its index among them.
  StringList gather_names(std::span<uint32_t> name_ids) const;
  // Writes what KeyList reads.
  void write_keys(ByteBuffer& output, std::span<const uint32_t> ids, Effort effort);
  void clear();

 private:
  static constexpr size_t kKeyWeight = 48;
  // A name with this tag holds an index into long_names_.
  static constexpr uint32_t kLongNameTag = ShortText::kMaxTag;

  [[gnu::always_inline]] ShortText make_name(std::string_view text, uint32_t tag) {
    if (text.size() <= ShortText::kMaxSize && tag < kLongNameTag) [[likely]] {
      return ShortText(text, tag);
    }
    const std::array<uint32_t, sizeof(ShortText) / sizeof(uint32_t)> index = {intern_long_name(text, tag)};
    return ShortText({reinterpret_cast<const char*>(index.data()), sizeof index[0]}, kLongNameTag);
  }
  WINTRAIL_KERNEL void intern_new_names();
  uint32_t intern_long_name(std::string_view text, uint32_t tag);

  TaggedText resolve_name(const ShortText& name) const {
    if (name.get_tag() != kLongNameTag) return {name.get_text(), name.get_tag()};
    const auto index = load_unaligned<uint32_t>(name.get_text().data());
    return {long_names_.get_strings()[index], long_names_.get_tags()[index]};
  }
  TaggedText get_key(uint32_t id) const { return resolve_name(keys_.get_entries()[id]); }

  ShortTextDictionary parents_;
  ShortTextDictionary keys_;
  StringDictionary long_names_;
  Buffer<NameCode> name_codes_;
  // The index in names_ of each parent and of the leaf of each key, as far as list_name_ids has needed them.
  StringDictionary names_;
  Buffer<uint32_t> parent_name_ids_;
  Buffer<uint32_t> leaf_name_ids_;
};

// The keys of one granule.
struct KeyList {
  size_t size() const { return kinds.size(); }
  void read_keys(ByteReader& input);
  // Sets `paths` to the path of each key.
  void join_paths(StringList& paths) const;

  StringList parents;
  StringList leaves;
  // Each has an element for each key.
  Buffer<uint32_t> parent_indexes;
  Buffer<uint32_t> leaf_indexes;
  Buffer<uint32_t> kinds;
};

}  // namespace wintrail::columnar
