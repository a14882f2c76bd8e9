// Where the variables of structured messages are, when they are grouped by key.
//
// A use is one occurrence of a pattern in a row. Each number placeholder of a pattern is a slot, which has a run of
// numbers, one for each use in row order. The runs of a key whose placeholders follow the same text share an integer
// column, as do its rare ones. Hex values are in order of pattern, use and placeholder.
#pragma once

#include <cstdint>
#include <span>

#include "part/codec/string_list.h"
#include "part/granule/message_template.h"
#include "part/granule/shape_list.h"

namespace wintrail::columnar {

// Variables in the order of a layout, or in row order.
struct Variables {
  Buffer<uint32_t> numbers;
  StringList hex_values;
};

// The patterns of a message table's keys. A key without variables need not list any.
struct TablePatterns {
  void clear() {
    texts.clear();
    key_ends.clear();
    members.clear();
  }

  Buffer<std::string_view> texts;
  Buffer<uint32_t> key_ends;
  // For each template, the listed patterns of its members, in order.
  ShapeList members;
};

// The messages whose variables are in the variable section: those with variables but no listed pattern.
struct UnstructuredMessages {
  // `members` is empty if the granule has no message table.
  UnstructuredMessages(const StringList& templates, const ShapeList& members,
                       std::span<const uint32_t> template_row_counts);

  // The row count of each template of such messages, and 0 for the others.
  Buffer<uint32_t> use_counts;
  PlaceholderCounts totals;
};

// Returns the concatenated hex values at the start of a variable section or of a key's payload.
ByteBuffer read_hex_bytes(ByteReader input);

class VariableLayout {
 public:
  struct Pattern {
    std::string_view text;
    uint32_t use_count;
    uint32_t key;
    uint32_t first_slot;
    uint32_t number_count;
    uint32_t first_hex_value;
    uint32_t hex_count;

    bool has_variables() const { return number_count + hex_count > 0; }
  };

  // For each variable of a granule in row order, its position. Those of unstructured messages follow all others.
  struct Positions {
    Buffer<uint32_t> numbers;
    Buffer<uint32_t> hex_values;
  };

  void clear();
  // The patterns of all keys are numbered consecutively. Their padded texts must outlive the layout.
  void add_pattern(std::string_view text, uint32_t use_count) {
    patterns_.push_back({text, use_count, static_cast<uint32_t>(key_starts_.size() - 1)});
  }
  // Lays out the patterns that were added since the previous key.
  void end_key();

  std::span<const Pattern> get_patterns() const { return patterns_; }
  // The position of the first number of a slot.
  uint32_t get_slot_offset(size_t slot) const { return slot_offsets_[slot]; }
  size_t get_number_count() const { return column_offsets_.back(); }
  size_t get_hex_count() const { return key_starts_.back().hex_value; }
  size_t get_first_hex_value(size_t key) const { return key_starts_[key].hex_value; }
  // `key` may be the number of keys.
  size_t get_first_number(size_t key) const { return column_offsets_[key_starts_[key].column]; }

  // Writes nothing if the key has no variables, and otherwise its hex values, its numbers, which it overwrites, and
  // their directory.
  void write_key_variables(ByteBuffer& output, size_t key, Variables& variables) const;
  // Sets the key's range of `numbers`, which holds those of all keys, and `hex_values` to the key's own.
  void read_key_variables(ByteReader input, size_t key, Buffer<uint32_t>& numbers, StringList& hex_values) const;
  // For a layout of one key.
  void read_variables(ByteReader input, Variables& variables) const {
    read_key_variables(input, 0, variables.numbers, variables.hex_values);
  }

  // Replaces the layout by that of all keys of a table.
  void arrange_table(const TablePatterns& table, std::span<const uint32_t> template_row_counts);
  // The row counts of the arranged table must be those of `template_indexes`.
  Positions locate_variables(const StringList& templates, const ShapeList& members,
                             std::span<const uint32_t> template_indexes) const;

 private:
  struct KeyStart {
    uint32_t pattern;
    uint32_t column;
    uint32_t hex_value;
  };
  struct Slot {
    uint32_t context;  // And then the column.
    uint32_t use_count;
  };

  WINTRAIL_KERNEL uint32_t find_slots(std::span<Pattern> patterns);
  void assign_columns();
  WINTRAIL_KERNEL Positions compute_positions(const StringList& templates, const ShapeList& members,
                                              std::span<const uint32_t> template_indexes) const;

  Buffer<Pattern> patterns_;
  Buffer<uint32_t> slot_offsets_;
  // Each ends with the totals.
  Buffer<uint32_t> column_offsets_{1, 0};
  Buffer<KeyStart> key_starts_{1, {}};
  // Of the key that is being added.
  Buffer<Slot> slots_;
};

}  // namespace wintrail::columnar
