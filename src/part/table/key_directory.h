// The keys of a column table, sorted by NameCode, and laid out for a binary search that decodes only what it visits:
//
//   the number of keys, and of names; the NameEncoding; the names' bytes
//   packed arrays: each name's end; each key's parent and leaf, as indexes into the names; each key's kind
//
// With NameEncoding::kCoded, integer columns of the names' lengths and of the indexes' ranks replace the first three.
#pragma once

#include <cstdint>
#include <ranges>

#include "part/codec/packed_array.h"
#include "part/column.h"
#include "part/granule/key_table.h"

namespace wintrail::columnar {

// Added to the kind of a message's key if a value has a backslash.
inline constexpr uint32_t kEscapeKindFlag = kMaxKeyKind + 1;

// The keys of a table that is being written.
struct TableKeys {
  KeyTable& table;
  std::span<const uint32_t> ids;
  std::span<const uint32_t> kinds;
};

// Returns the indexes of `keys` in directory order.
Buffer<uint32_t> sort_table_keys(const TableKeys& keys);
void write_key_directory(ByteBuffer& output, const TableKeys& keys, std::span<const uint32_t> order, size_t cell_count);

class KeyDirectory {
 public:
  // Refers to the bytes of `input`.
  void read_directory(ByteReader& input);

  size_t size() const { return kinds_.size(); }
  std::string_view get_parent(size_t key) const { return get_name(parents_[key]); }
  std::string_view get_leaf(size_t key) const { return get_name(leaves_[key]); }
  uint32_t get_kind(size_t key) const { return kinds_[key]; }
  std::ranges::iota_view<uint32_t, uint32_t> find_keys(NameCode name) const;
  bool has_name_prefix(std::string_view prefix) const;
  // Sets `list` to the keys with the indexes `order`, each of which must be less than size().
  void list_keys(std::span<const uint32_t> order, KeyList& list) const;

 private:
  void read_coded_arrays(ByteReader& input, size_t name_count, size_t key_count);
  std::string_view get_name(uint32_t index) const;

  StringList decoded_names_;
  Buffer<uint32_t> decoded_indexes_;
  std::string_view names_;
  PackedArray name_ends_;
  PackedArray parents_;
  PackedArray leaves_;
  PackedArray kinds_;
};

}  // namespace wintrail::columnar
