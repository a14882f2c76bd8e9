#pragma once

#include <vector>

#include "part/granule/message_column.h"

namespace wintrail::columnar {

// Restores messages from a message table.
class MessageTableReader {
 public:
  // Reads every column of `table`, which must outlive the calls that follow. `input` is the member section.
  void read_members(ByteReader input, ColumnTable& table);
  const StringList& get_prefixes() const { return prefixes_; }
  // Of each key, without the entries.
  std::span<const ColumnValues> get_columns() const { return columns_; }
  bool is_structured(size_t template_index) const { return !shapes_[template_shapes_[template_index]].empty(); }
  // Replaces tails by whole templates.
  void restore_templates(StringList& templates);

  // Precedes the methods below, and reads no variables.
  void arrange_variables(std::span<const uint32_t> template_row_counts);
  // For each template, the patterns of its keys that have variables.
  const ShapeList& get_member_patterns() const { return patterns_.members; }
  // Sets the variables of `messages`, which has whole templates and their indexes. `input` is the variable section.
  void restore_variables(ByteReader input, std::span<const uint32_t> template_row_counts, MessageDecoder& messages);

  const VariableLayout& get_layout() const { return layout_; }
  // Returns the key's hex values, which are valid until the next call, and sets its range of get_numbers().
  const StringList& load_key_variables(uint32_t key);
  std::span<const uint32_t> get_numbers() const { return numbers_; }

  // These two work like those of NumberCursor, and decode only the keys of the rows that are read.
  void skip_rows(size_t template_index, uint32_t row_count) {
    for (const uint32_t pattern : patterns_.members[template_index]) use_counts_[pattern] += row_count;
  }
  void append_variables(size_t template_index, Variables& variables);
  // Returns the whole template of a tail, which is valid until the next call.
  std::string_view restore_template(size_t template_index, std::string_view tail);

 private:
  void list_member_values();
  WINTRAIL_KERNEL char* join_members(size_t template_index, char* output) const;
  WINTRAIL_KERNEL void join_templates(const StringList& tails, StringList& templates) const;

  ColumnTable* table_ = nullptr;
  StringList prefixes_;
  Buffer<uint32_t> prefix_keys_;
  uint64_t prefix_byte_count_ = 0;  // In all templates.
  ShapeList shapes_;
  Buffer<uint32_t> template_shapes_;
  Buffer<ColumnValues> columns_;
  // For each template, the value index of each member. Empty until it is needed.
  ShapeList member_values_;
  // Keeps the buffers that restore_templates swaps out.
  StringList tails_;

  TablePatterns patterns_;
  VariableLayout layout_;
  // Those of the keys that have been loaded.
  Buffer<uint32_t> numbers_;
  // For each key, an index into key_hex_values_, or kUnmappedIndex until it is loaded.
  Buffer<uint32_t> hex_list_indexes_;
  std::vector<StringList> key_hex_values_;
  uint32_t hex_list_count_ = 0;
  // The uses of each pattern before the current row.
  Buffer<uint32_t> use_counts_;
  ByteBuffer row_template_;
};

}  // namespace wintrail::columnar
