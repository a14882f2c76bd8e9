// The messages of a granule. They take two sections: the template dictionary with each row's index into it, which
// decides most substring searches alone, and the variables.
#pragma once

#include <cstdint>
#include <functional>
#include <span>
#include <string_view>

#include "part/codec/dictionary_column.h"
#include "part/codec/text_codec.h"
#include "part/granule/message_template.h"

namespace wintrail::columnar {

struct MessageDecoder {
  // The three steps of decoding, in order. The first two read the template section.
  void read_templates(ByteReader& input, size_t row_count);
  void read_template_indexes(ByteReader& input, size_t row_count, std::span<const uint32_t> run_sizes);
  void read_variables(ByteReader input);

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
};

class MessageEncoder {
 public:
  // `message` must be padded.
  [[gnu::always_inline]] void add_message(std::string_view message) {
    // Queued templates point into the buffer, so it may grow only while there are none.
    if (message.size() + MessageTemplate::kTrailerBytes >= queued_templates_.get_spare_capacity()) [[unlikely]] {
      resolve_queue();
      queued_templates_.reserve_tail(kQueuedTemplateBytes);
    }
    const size_t start = queued_templates_.size();
    split_message(message, queued_templates_, numbers_, hex_values_);
    templates_.add_text({&queued_templates_[start], queued_templates_.end()}, 0);
  }

  // Adds a row of another granule without rendering it. `template_map` caches the index here of each template of
  // `source`; it holds kUnmappedIndex at first.
  [[gnu::always_inline]] void copy_row(const MessageDecoder& source, uint32_t row, uint32_t* template_map) {
    // A merge reads more streams than the processor's prefetcher follows.
    __builtin_prefetch(&source.numbers[source.number_offsets[row]] + 40);
    __builtin_prefetch(source.hex_values.bytes.data() + source.hex_values.offsets[source.hex_offsets[row]] + 128);
    const uint32_t source_index = source.template_indexes[row];
    templates_.add_cached_text(source.templates[source_index], 0, template_map[source_index]);
    const size_t number_count = source.number_offsets[row + 1] - source.number_offsets[row];
    copy_padded(numbers_.extend(number_count), &source.numbers[source.number_offsets[row]],
                number_count * sizeof(uint32_t));
    hex_values_.append(source.hex_values, source.hex_offsets[row],
                       source.hex_offsets[row + 1] - source.hex_offsets[row]);
  }

  // Ends every reference to a source or a map, and must precede writing.
  void resolve_queue() {
    templates_.resolve_queue();
    queued_templates_.clear();
  }

  size_t get_weight() const {
    return templates_.get_weight() + hex_values_.bytes.size() +
           (sizeof(uint32_t) * (numbers_.size() + hex_values_.size()));
  }

  void write_templates(ByteBuffer& output, std::span<const uint32_t> run_sizes, Compression compression) const;
  void write_variables(ByteBuffer& output, Compression compression) const;
  void collect_ids(Buffer<uint32_t>& hashes) const;
  void clear();

 private:
  static constexpr size_t kQueuedTemplateBytes = 12 << 10;

  DictionaryColumn templates_;
  Buffer<uint32_t> numbers_;
  StringList hex_values_;
  ByteBuffer queued_templates_;
};

enum class TemplateMatch : uint8_t { kNever, kAlways, kDependsOnVariables };

// Returns, for each template, whether its messages contain non-empty `substring`. `do_hex_values_contain` says whether
// a text may occur in a hex value of the granule.
Buffer<TemplateMatch> match_templates(const StringList& templates, std::string_view substring, bool ignores_ascii_case,
                                      const std::function<bool(std::string_view)>& do_hex_values_contain);

}  // namespace wintrail::columnar
