// The lines of long multi-line messages. Stack traces differ as wholes but share most of their lines, so each line
// after a message's first is an entry in a dictionary. Every entry starts with its line feed.
#pragma once

#include <cstdint>
#include <span>
#include <string_view>

#include "part/codec/effort.h"
#include "part/codec/string_list.h"

namespace wintrail::columnar {

class LineDecoder {
 public:
  // The steps of decoding. Most rows have no lines, so the first two only note where the last two will read.
  void locate_dictionary(ByteReader& input);
  void read_line_counts(ByteReader input, size_t row_count);
  void read_dictionary();
  void read_indexes();

  bool empty() const { return index_count_ == 0; }
  bool has_row_lines(uint32_t row) const { return !empty() && row_offsets_[row] != row_offsets_[row + 1]; }
  void prefetch_after(uint32_t row) const {
    if (!empty()) prefetch_next_line(&row_offsets_[row]);
  }
  const StringList& get_dictionary() const { return dictionary_; }
  // The column must not be empty.
  std::span<const uint32_t> get_row_lines(uint32_t row) const {
    return indexes_.get_span(row_offsets_[row], row_offsets_[row + 1] - row_offsets_[row]);
  }
  void append_row_text(uint32_t row, ByteBuffer& message) const;

 private:
  ByteReader dictionary_input_;
  ByteReader index_input_;
  StringList dictionary_;
  size_t index_count_ = 0;
  Buffer<uint32_t> row_offsets_;
  Buffer<uint32_t> indexes_;
};

// Lines recur in the order in which they were first added. So each is compared with the entry after that of the line
// before it, and is hashed only if they differ.
class LineEncoder {
 public:
  // Shorter messages are left whole, so that all of their variables are extracted.
  static constexpr size_t kMinMessageBytes = 512;

  // Rows must ascend, and may be skipped. Adds the lines of padded `message` after the first, and returns the first.
  std::string_view add_message(size_t row, std::string_view message);
  // `handles` has an element for each entry of `source`; see DictionaryColumn.
  void copy_row(size_t row, const LineDecoder& source, uint32_t source_row, uint32_t* handles);

  size_t get_weight() const {
    return dictionary_.get_strings().bytes.size() + (kEntryWeight * dictionary_.size()) +
           (kIndexWeight * indexes_.size());
  }
  bool are_handles_exhausted() const { return first_handle_ > INT32_MAX; }
  void restart_handles() { first_handle_ = 0; }

  const StringList& get_dictionary() const { return dictionary_.get_strings(); }
  // Calls visit(row, the indexes of its lines) for each row that has lines.
  template <class Visit>
  void visit_rows(Visit visit) const {
    for (size_t row = 0, offset = 0; row < line_counts_.size(); offset += line_counts_[row++]) {
      if (line_counts_[row] > 0) visit(row, indexes_.get_span(offset, line_counts_[row]));
    }
  }

  void write_dictionary(ByteBuffer& output, Effort effort, Effort text_effort) const;
  void write_indexes(ByteBuffer& output, size_t row_count) const;
  void clear();

 private:
  static constexpr size_t kIndexWeight = 8;
  static constexpr size_t kEntryWeight = 24;

  WINTRAIL_KERNEL void add_lines(std::string_view text);
  WINTRAIL_KERNEL void copy_lines(const StringList& source, std::span<const uint32_t> source_indexes,
                                  uint32_t* handles);
  void set_line_count(size_t row, size_t line_count);

  StringDictionary dictionary_;
  Buffer<uint32_t> indexes_;
  // That of the first entry.
  uint32_t first_handle_ = 0;
  // Up to the last row that has lines.
  Buffer<uint32_t> line_counts_;
};

}  // namespace wintrail::columnar
