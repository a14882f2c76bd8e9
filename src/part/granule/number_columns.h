// Stores the numbers of a granule's messages, which are held in row order, as columns of like values.
//
// A number's context is the 8 bytes of its template before its placeholder. Each frequent context has a column, and the
// others share one. The reader derives the same columns from the templates, so the assignment takes no space.
#pragma once

#include <cstdint>
#include <span>

#include "part/codec/byte_stream.h"
#include "part/codec/effort.h"
#include "part/codec/string_list.h"

namespace wintrail::columnar {

struct TemplateUses {
  const StringList& templates;
  std::span<const uint32_t> template_indexes;
  // For each template, its row count, or 0 if its numbers are stored elsewhere. If empty, none are.
  std::span<const uint32_t> use_counts;
};

// Uses a single column with low effort. Ends with a directory (number_directory.h), which read_numbers does not pass.
void write_numbers(ByteBuffer& output, const TemplateUses& uses, std::span<const uint32_t> numbers, Effort effort);
void read_numbers(ByteReader& input, const TemplateUses& uses, std::span<uint32_t> numbers);

// A slot is a number placeholder of a template.
struct NumberLayout {
  std::span<const uint16_t> get_slot_columns(size_t template_index) const {
    return slot_columns.get_span(first_slots[template_index],
                                 first_slots[template_index + 1] - first_slots[template_index]);
  }

  Buffer<uint32_t> first_slots;
  Buffer<uint16_t> slot_columns;
  // Ends with the total.
  Buffer<uint32_t> column_offsets;
};

// Reads the numbers of single rows, and decodes only the columns that hold them. It starts at the first row.
class NumberCursor {
 public:
  // `uses` must have use counts, whose templates have `number_count` numbers in all. `input` must outlive the cursor.
  void open_columns(ByteReader input, const TemplateUses& uses, size_t number_count);
  // Moves past `row_count` rows of a template. A count that has wrapped around moves back.
  void skip_rows(size_t template_index, uint32_t row_count) {
    for (const uint16_t column : layout_.get_slot_columns(template_index)) cursors_[column] += row_count;
  }
  // Appends those of the current row, which has this template.
  void append_numbers(size_t template_index, Buffer<uint32_t>& numbers);

  const NumberLayout& get_layout() const { return layout_; }
  // In row order, and padded.
  std::span<const uint32_t> read_column(size_t column);

 private:
  NumberLayout layout_;
  bool is_split_ = false;
  Buffer<uint32_t> cursors_;
  // Of the columns that have been located, which are the first ones.
  Buffer<ByteReader> inputs_;
  Buffer<bool> is_decoded_;
  Buffer<uint32_t> values_;
};

}  // namespace wintrail::columnar
