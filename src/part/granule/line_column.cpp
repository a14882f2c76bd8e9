#include "part/granule/line_column.h"

#include "part/codec/integer_codec.h"
#include "part/codec/text_codec.h"

namespace wintrail::columnar {
namespace {

// A shorter line shares an entry with the next one.
constexpr size_t kMinEntryBytes = 16;
// The last entry takes the rest of the message.
constexpr size_t kMaxRowEntries = 4096;

// Returns the size of the first entry of padded `text`.
[[gnu::always_inline]] inline size_t measure_entry(std::string_view text) {
  for (size_t offset = kMinEntryBytes; offset < text.size(); offset += TextWindow::kSize) {
    const uint64_t line_feeds = TextWindow(&text[offset]).match_byte('\n');
    if (line_feeds != 0) return std::min(text.size(), offset + std::countr_zero(line_feeds));
  }
  return text.size();
}

// Both texts must be padded.
[[gnu::always_inline]] inline bool starts_with_lines(std::string_view text, std::string_view lines) {
  return (text.size() > lines.size() ? text[lines.size()] == '\n' : text.size() == lines.size()) &&
         are_padded_texts_equal({text.begin(), text.begin() + lines.size()}, lines);
}

}  // namespace

void LineDecoder::locate_dictionary(ByteReader& input) {
  index_count_ = input.read_count();
  dictionary_input_ = input;
  dictionary_.clear();
  if (!empty()) skip_strings(input, index_count_);
}

void LineDecoder::read_line_counts(ByteReader input, size_t row_count) {
  if (empty()) return;
  row_offsets_.assign(row_count + 1, 0);
  read_integers(input, row_offsets_.get_span(0, row_count));
  check_format(convert_counts_to_offsets(row_offsets_) == index_count_, "line counts disagree with their total");
  index_input_ = input;
}

void LineDecoder::read_dictionary() {
  ByteReader input = dictionary_input_;
  if (!empty()) read_strings(input, index_count_, dictionary_);
}

void LineDecoder::read_indexes() {
  if (empty()) return;
  ByteReader input = index_input_;
  indexes_.resize(index_count_);
  read_series(input, indexes_);
  check_format(find_max_value(indexes_) < dictionary_.size(), "a line index refers to no entry");
}

void LineDecoder::append_row_text(uint32_t row, ByteBuffer& message) const {
  size_t byte_count = 0;
  for (const uint32_t index : get_row_lines(row)) byte_count += dictionary_[index].size();
  check_format(byte_count <= kMaxTextBytes, "a message is too large");
  char* output = message.extend(byte_count);
  for (const uint32_t index : get_row_lines(row)) output = append_padded(output, dictionary_[index]);
}

WINTRAIL_KERNEL void LineEncoder::add_lines(std::string_view text) {
  const StringList& entries = dictionary_.get_strings();
  uint32_t index = entries.size();
  for (size_t count = 1; !text.empty(); ++count, ++index) {
    if (count == kMaxRowEntries || index >= entries.size() || !starts_with_lines(text, entries[index])) {
      index = dictionary_.intern(text.substr(0, count == kMaxRowEntries ? text.size() : measure_entry(text)));
    }
    indexes_.push_back(index);
    text.remove_prefix(entries[index].size());
  }
}

WINTRAIL_KERNEL void LineEncoder::copy_lines(const StringList& source, std::span<const uint32_t> source_indexes,
                                             uint32_t* handles) {
  const StringList& entries = dictionary_.get_strings();
  uint32_t* output = indexes_.extend(source_indexes.size());
  const uint32_t first_handle = first_handle_;
  uint32_t entry_count = entries.size();
  uint32_t next_index = entry_count;
  for (const uint32_t source_index : source_indexes) {
    uint32_t index = handles[source_index] - first_handle;
    if (index >= entry_count) {
      const std::string_view line = source[source_index];
      // New entries of the source follow each other.
      __builtin_prefetch(line.data() + 256);
      __builtin_prefetch(line.data() + 320);
      index = next_index < entry_count && are_padded_texts_equal(entries[next_index], line) ? next_index
                                                                                            : dictionary_.intern(line);
      entry_count = entries.size();
      handles[source_index] = first_handle + index;
    }
    *output++ = index;
    next_index = index + 1;
  }
}

void LineEncoder::set_line_count(size_t row, size_t line_count) {
  while (line_counts_.size() < row) line_counts_.push_back(0);
  line_counts_.push_back(line_count);
}

std::string_view LineEncoder::add_message(size_t row, std::string_view message) {
  const size_t first_line_size = message.find('\n');
  if (first_line_size == std::string_view::npos) return message;
  const size_t initial_size = indexes_.size();
  run_kernel<&LineEncoder::add_lines>(this, message.substr(first_line_size));
  set_line_count(row, indexes_.size() - initial_size);
  return message.substr(0, first_line_size);
}

void LineEncoder::copy_row(size_t row, const LineDecoder& source, uint32_t source_row, uint32_t* handles) {
  const std::span<const uint32_t> indexes = source.get_row_lines(source_row);
  run_kernel<&LineEncoder::copy_lines>(this, source.get_dictionary(), indexes, handles);
  set_line_count(row, indexes.size());
}

void LineEncoder::write_dictionary(ByteBuffer& output, Effort effort, Effort text_effort) const {
  write_count(output, indexes_.size());
  if (indexes_.empty()) return;
  write_lengths(output, dictionary_.get_strings(), effort);
  write_compressed_words(output, dictionary_.get_strings().bytes.get_view(), text_effort);
}

// Lines that recur together have consecutive indexes, so differences are worth coding even in an inserted part.
void LineEncoder::write_indexes(ByteBuffer& output, size_t row_count) const {
  if (indexes_.empty()) return;
  Buffer<uint32_t> values(row_count, 0);
  std::ranges::copy(line_counts_, values.begin());
  write_integers(output, values, Effort::kHigh);
  values.clear();
  values.append(indexes_);
  write_series(output, values, Effort::kHigh);
}

void LineEncoder::clear() {
  first_handle_ += dictionary_.size();
  if (dictionary_.size() > 0) dictionary_.clear(2 * dictionary_.size());
  indexes_.clear();
  line_counts_.clear();
}

}  // namespace wintrail::columnar
