// The messages of a granule. They take two sections: the dictionaries of templates and lines with each row's indexes
// into them, which decide most substring searches alone, and the variables. structure/message_table.h says
// how a message table changes them.
#pragma once

#include <array>
#include <cstdint>
#include <span>
#include <string_view>

#include "part/codec/dictionary_column.h"
#include "part/codec/text_codec.h"
#include "part/granule/id_hash.h"
#include "part/granule/line_column.h"
#include "part/granule/message_ids.h"
#include "part/granule/message_splitter.h"
#include "part/granule/message_template.h"
#include "part/id_substring.h"
#include "part/structure/message_table.h"

namespace wintrail::columnar {

struct MessageDecoder {
  // The steps of decoding, which GranuleDecoder calls.
  void read_templates(ByteReader& input, size_t row_count);
  // Sets number_offsets and hex_offsets.
  void locate_variables();
  void read_variables(ByteReader input);

  // Without its lines.
  void render_row(uint32_t row, ByteBuffer& message) const {
    render_message(MessageTemplate(templates[template_indexes[row]]), numbers.data() + number_offsets[row], hex_values,
                   hex_offsets[row], message);
  }

  StringList templates;
  Buffer<uint32_t> template_indexes;
  // Each row's first variable, and then the totals.
  Buffer<uint32_t> number_offsets;
  Buffer<uint32_t> hex_offsets;
  Buffer<uint32_t> numbers;
  StringList hex_values;
  LineDecoder lines;
};

class MessageEncoder {
 public:
  // The handles of the dictionary entries of one source granule; see DictionaryColumn.
  struct SourceMap {
    void reset(const MessageDecoder& source) {
      template_handles.assign(source.templates.size(), kUnmappedIndex);
      line_handles.assign(source.lines.get_dictionary().size(), kUnmappedIndex);
    }

    Buffer<uint32_t> template_handles;
    Buffer<uint32_t> line_handles;
  };

  // `message` must be padded, and stay valid until resolve_queue.
  [[gnu::always_inline]] void add_message(std::string_view message) {
    message_sizes_.push_back(message.size());
    if (message.size() >= LineEncoder::kMinMessageBytes) [[unlikely]] {
      message = lines_.add_message(templates_.size() + queue_size_, message);
    }
    queue_[queue_size_++] = message;
    queued_weight_ += kMaxWeightPerByte * (message.size() + kQueuedMessageOverhead);
    if (queue_size_ == queue_.size()) [[unlikely]] {
      split_queue();
    }
  }

  // Prefetches what copy_row reads for the rows after the first `row_count` from `row`.
  static void prefetch_rows(const MessageDecoder& source, uint32_t row, uint32_t row_count, const SourceMap& map);

  // Adds a row of another granule without rendering it.
  [[gnu::always_inline]] void copy_row(const MessageDecoder& source, uint32_t row, SourceMap& map) {
    if (source.lines.has_row_lines(row)) [[unlikely]] {
      lines_.copy_row(templates_.size(), source.lines, row, map.line_handles.data());
    }
    const uint32_t source_index = source.template_indexes[row];
    templates_.add_cached_text(source.templates[source_index], 0, map.template_handles[source_index]);
    const size_t number_count = source.number_offsets[row + 1] - source.number_offsets[row];
    copy_padded(numbers_.extend(number_count), &source.numbers[source.number_offsets[row]],
                number_count * sizeof(uint32_t));
    hex_values_.append(source.hex_values, source.hex_offsets[row],
                       source.hex_offsets[row + 1] - source.hex_offsets[row]);
  }

  // Ends every reference to a source or a message, and must precede writing.
  void resolve_queue() {
    if (queue_size_ > 0) split_queue();
    templates_.resolve_queue();
  }

  size_t get_weight() const {
    return queued_weight_ + templates_.get_weight() + lines_.get_weight() + hex_values_.bytes.size() +
           (sizeof(uint32_t) * (numbers_.size() + hex_values_.size()));
  }

  // Returns whether the granule gets a message table, which write_table_sections must then write last.
  bool prepare_table();
  void write_templates(ByteBuffer& output, std::span<const uint32_t> run_sizes, Effort effort,
                       Effort line_effort) const;
  void write_variables(ByteBuffer& output, Effort effort);
  void write_table_sections(ByteBuffer& output, std::span<const uint32_t> run_sizes,
                            const std::function<void()>& end_section) {
    table_.write_sections(output, run_sizes, end_section);
  }
  SplitMessages get_split_messages() const {
    return {templates_.get_dictionary().get_strings(), templates_.get_indexes(), numbers_, hex_values_};
  }
  const LineEncoder& get_lines() const { return lines_; }
  // By template. Follows prepare_table.
  std::span<const MessageFormat> get_formats() const { return table_.get_formats(); }
  // Sets the message_byte_count of each run. Returns false if no message is empty.
  bool measure_messages(std::span<ServiceRun> runs) const;
  IdBounds collect_ids(Buffer<uint32_t>& hashes) const;
  // Rows come either from add_message or from copy_row.
  bool has_copied_rows() const { return message_sizes_.empty(); }
  // False only if no message has `text`, which must have no hex digit and no line break.
  bool may_contain(std::string_view text) const;
  void clear();

  bool are_handles_exhausted() const { return templates_.are_handles_exhausted() || lines_.are_handles_exhausted(); }
  void restart_handles() {
    templates_.restart_handles();
    lines_.restart_handles();
  }

 private:
  // These bound the weight of a message before it is split. At worst every second byte is a number.
  static constexpr size_t kMaxWeightPerByte = 3;
  static constexpr size_t kQueuedMessageOverhead = 16;

  void measure_copied_messages(std::span<ServiceRun> runs) const;
  void split_queue();

  DictionaryColumn templates_;
  Buffer<uint32_t> numbers_;
  StringList hex_values_;
  LineEncoder lines_;
  MessageTableWriter table_;
  bool has_table_ = false;
  MessageSplitter splitter_;
  std::array<std::string_view, 64> queue_;
  size_t queue_size_ = 0;
  size_t queued_weight_ = 0;
  // From the rows of add_message, which therefore need not be rendered or measured.
  Buffer<uint32_t> scanned_id_hashes_;
  IdBounds scanned_id_bounds_ = kBoundsWithoutIds;
  Buffer<uint32_t> message_sizes_;
};

}  // namespace wintrail::columnar
