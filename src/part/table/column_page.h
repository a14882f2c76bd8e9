// One section of a column table: a large column, or consecutive small ones. Its columns share these integer columns
// and string lists, in this order:
//
// 1. Each column's ValueEncoding, plus kWideEntriesFlag if it numbers its entries among the table's wide ones. If the
//    page is one column of decimals, its minimum and maximum follow, as doubles.
// 2. The entries, as runs of consecutive ones: each column's run count, and each run's gap and length.
// 3. The value indexes, as ranks (integer_codec.h).
// 4. The decimals: the low and high halves of their mantissas, and their formats.
// 5. The other values, in a list for each alphabet. See value_list.h.
// 6. Each column's payload, which is the variables of a message's key.
#pragma once

#include <array>
#include <functional>
#include <optional>

#include "part/codec/decimal.h"
#include "part/codec/text_codec.h"
#include "part/column.h"
#include "part/table/table_columns.h"

namespace wintrail::columnar {

// The values are part of the format. The first three are those of Alphabet.
enum class ValueEncoding : uint8_t {
  kText,
  kHexText,
  kNumericText,
  kDecimals,
  kUnindexedDecimals,  // One for each cell, because few repeat.
  kHexRanks,
};

inline constexpr uint32_t kWideEntriesFlag = 8;

inline bool has_decimals(ValueEncoding encoding) {
  return encoding == ValueEncoding::kDecimals || encoding == ValueEncoding::kUnindexedDecimals;
}

struct DecimalList {
  size_t size() const { return formats.size(); }
  Decimal operator[](size_t index) const {
    return {(uint64_t{high_halves[index]} << 32) | low_halves[index], formats[index]};
  }
  void resize(size_t size) {
    for (Buffer<uint32_t>* column : {&low_halves, &high_halves, &formats}) column->resize(size);
  }

  Buffer<uint32_t> low_halves;
  Buffer<uint32_t> high_halves;
  Buffer<uint32_t> formats;
};

using DecimalText = std::array<char, kMaxDecimalTextBytes + kPaddingBytes>;

class ColumnPageWriter {
 public:
  // `kinds` and `payloads` have an element for each column, unless `payloads` is empty. All must outlive the writer.
  ColumnPageWriter(const TableColumns& columns, std::span<const uint32_t> kinds, const StringList& payloads,
                   std::span<const uint32_t> wide_entries, size_t entry_count);

  void write_page(ByteBuffer& output, std::span<const uint32_t> keys);

 private:
  void add_entries(std::span<const Cell> cells);
  bool try_add_wide_entries(std::span<const Cell> cells);
  WINTRAIL_KERNEL bool parse_decimals(uint32_t key);
  ValueEncoding add_values(uint32_t key);
  void write_number_range(ByteBuffer& output) const;

  const TableColumns& columns_;
  std::span<const uint32_t> kinds_;
  const StringList& payloads_;
  size_t wide_entry_count_;
  // For each entry, its index among the wide ones, or UINT32_MAX. Empty if none is wide.
  Buffer<uint32_t> wide_indexes_;

  Buffer<uint32_t> encodings_;
  Buffer<uint32_t> run_counts_;
  Buffer<uint32_t> run_gaps_;
  Buffer<uint32_t> run_lengths_;
  Buffer<uint32_t> ranks_;
  DecimalList decimals_;
  std::array<StringList, kAlphabetCount> texts_;
  // The distinct values of the last column.
  Buffer<Decimal> parsed_decimals_;
};

// Results are valid until the next read_page, and refer to its input.
class ColumnPage {
 public:
  // Reads only the start of a page of one column.
  static std::optional<NumberRange> read_number_range(ByteReader input);

  // `read_wide_entries` is called only if a column needs them, and its result must outlive the calls that follow.
  void read_page(ByteReader input, size_t column_count, size_t entry_count,
                 const std::function<std::span<const uint32_t>()>& read_wide_entries);

  // Throws Failure(kCorrupt) unless all are less than `entry_count`.
  std::span<const uint32_t> list_entries(size_t column);
  std::span<const uint32_t> get_value_indexes(size_t column) const {
    return value_indexes_.get_span(columns_[column].first_cell, columns_[column].cell_count);
  }
  uint32_t get_value_count(size_t column) const { return columns_[column].value_count; }
  std::span<const std::string_view> list_values(size_t column);
  // Returns the padded value of the occurrence `rank` of the key in `entry`. A decimal is written to `text`.
  std::string_view find_value(size_t column, uint32_t entry, uint32_t rank, DecimalText& text);
  // Sets `numbers` to the values. Returns false unless all are decimals that convert_to_double accepts.
  bool list_numbers(size_t column, Buffer<double>& numbers) const;
  std::string_view get_payload(size_t column) const { return columns_[column].payload; }

 private:
  struct Layout {
    ValueEncoding encoding;
    bool is_wide;
    bool has_entries;  // In entries_.
    bool has_values;   // In values_.
    uint32_t first_run;
    uint32_t run_count;
    uint32_t first_cell;
    uint32_t cell_count;
    uint32_t first_value;
    uint32_t first_stored_value;  // Among the decimals, or in the list of its alphabet.
    uint32_t value_count;
    std::string_view payload;
  };

  void read_runs(ByteReader& input);
  void read_value_indexes(ByteReader& input);
  void read_values(ByteReader& input);

  size_t entry_count_ = 0;
  std::span<const uint32_t> wide_entries_;
  Buffer<Layout> columns_;
  Buffer<uint32_t> run_gaps_;
  Buffer<uint32_t> run_lengths_;
  Buffer<uint32_t> entries_;
  Buffer<uint32_t> value_indexes_;
  DecimalList decimals_;
  std::array<StringList, kAlphabetCount> texts_;
  ByteBuffer decimal_text_;
  Buffer<std::string_view> values_;
};

}  // namespace wintrail::columnar
