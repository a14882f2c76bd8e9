#pragma once

#include "part/structure/message_table.h"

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

  // Precedes the last two methods. `input` is the variable section, and `templates` may be tails.
  void read_variables(ByteReader input, const StringList& templates, std::span<const uint32_t> template_indexes);
  // Sets the variables in row order.
  void restore_variables(const StringList& templates, Buffer<uint32_t>& numbers, StringList& hex_values) const;
  // Takes time in proportion to the distance from the previous row. Once that has added up to more than restoring all
  // rows would take, it returns false instead.
  bool render_row(const StringList& templates, bool are_tails, uint32_t row, ByteBuffer& message);

 private:
  void list_member_values();
  WINTRAIL_KERNEL char* join_members(size_t template_index, char* output) const;
  WINTRAIL_KERNEL void join_templates(const StringList& tails, StringList& templates) const;
  void seek_row(const StringList& templates, uint32_t row);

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

  std::span<const uint32_t> template_indexes_;
  TablePatterns patterns_;
  VariableLayout layout_;
  Variables variables_;

  // What precedes row_: the uses of each pattern, and the variables of unstructured messages.
  uint32_t row_ = 0;
  Buffer<uint32_t> use_counts_;
  PlaceholderCounts unstructured_counts_;
  size_t render_cost_ = 0;
  ByteBuffer row_template_;
  Variables row_variables_;
};

}  // namespace wintrail::columnar
