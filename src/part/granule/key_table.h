// The keys of fields. A path is held as its parent, which runs through the last kPathSeparator, and its leaf. Nested
// events have thousands of paths but far fewer parents and leaves, so a granule stores a dictionary of each.
#pragma once

#include <cstdint>
#include <span>
#include <string_view>

#include "part/codec/effort.h"
#include "part/codec/string_list.h"
#include "part/granule/field_record.h"

namespace wintrail::columnar {

// Assigns ids to keys, in order of first use. All texts must be padded.
class KeyTable {
 public:
  size_t size() const { return keys_.size(); }

  // Returns the parent's id.
  [[gnu::always_inline]] uint32_t intern_parent(std::string_view parent) { return parents_.intern(parent); }
  static TaggedText make_key(uint32_t parent_id, std::string_view leaf, uint32_t kind) {
    return {leaf, (parent_id << kKeyKindBits) | kind};
  }
  // Sets ids[i] to the id of get_key(i), which calls make_key.
  template <class GetKey>
  [[gnu::always_inline]] void intern_keys(size_t count, GetKey get_key, uint32_t* ids) {
    keys_.intern_all(count, get_key, ids);
  }

  uint32_t get_kind(uint32_t id) const { return keys_.get_tags()[id] & kMaxKeyKind; }
  // Estimates the memory of a decoded key.
  size_t get_key_weight(uint32_t id) const { return kKeyWeight + get_parent(id).size() + get_leaf(id).size(); }
  size_t get_weight() const {
    return parents_.get_strings().bytes.size() + keys_.get_strings().bytes.size() + (kKeyWeight * size());
  }

  // Writes what KeyList reads.
  void write_keys(ByteBuffer& output, std::span<const uint32_t> ids, Effort effort) const;
  void clear();

 private:
  static constexpr size_t kKeyWeight = 48;

  std::string_view get_parent(uint32_t id) const {
    return parents_.get_strings()[keys_.get_tags()[id] >> kKeyKindBits];
  }
  std::string_view get_leaf(uint32_t id) const { return keys_.get_strings()[id]; }

  StringDictionary parents_;
  StringDictionary keys_;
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
