// The lines of long multi-line messages. Stack traces differ as wholes but share most of their lines, so each line
// after a message's first is an entry in a dictionary. Every entry starts with its line feed.
#pragma once

#include <cstdint>
#include <span>
#include <string_view>

#include "part/codec/dictionary_column.h"
#include "part/codec/effort.h"

namespace wintrail::columnar {

class LineDecoder {
 public:
  // The steps of decoding, in order.
  void read_dictionary(ByteReader& input);
  void read_indexes(ByteReader& input, size_t row_count);

  bool empty() const { return dictionary_.size() == 0; }
  const StringList& get_dictionary() const { return dictionary_; }
  // The column must not be empty.
  std::span<const uint32_t> get_row_lines(uint32_t row) const {
    return indexes_.get_span(row_offsets_[row], row_offsets_[row + 1] - row_offsets_[row]);
  }
  void append_row_text(uint32_t row, ByteBuffer& message) const;

 private:
  StringList dictionary_;
  size_t index_count_ = 0;
  Buffer<uint32_t> row_offsets_;
  Buffer<uint32_t> indexes_;
};

class LineEncoder {
 public:
  // Shorter messages are left whole, so that all of their variables are extracted.
  static constexpr size_t kMinMessageBytes = 512;

  // Rows must ascend, and may be skipped. Adds the lines of padded `message` after the first, and returns the first.
  std::string_view add_message(size_t row, std::string_view message);
  // `handles` has an element for each entry of `source`; see DictionaryColumn.
  void copy_row(size_t row, const LineDecoder& source, uint32_t source_row, uint32_t* handles);

  DictionaryColumn& get_column() { return lines_; }
  size_t get_weight() const { return lines_.get_weight(); }

  void write_dictionary(ByteBuffer& output, Effort effort) const;
  void write_indexes(ByteBuffer& output, size_t row_count) const;
  void collect_ids(Buffer<uint32_t>& hashes) const;
  void clear();

 private:
  WINTRAIL_KERNEL void add_lines(std::string_view text);
  void set_line_count(size_t row, size_t line_count);

  DictionaryColumn lines_;
  // Up to the last row that has lines.
  Buffer<uint32_t> line_counts_;
};

}  // namespace wintrail::columnar
