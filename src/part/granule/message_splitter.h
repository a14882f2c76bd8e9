// Splits messages into templates and variables, as message_template.h defines them.
//
// A group of messages is joined into one text, which passes through a few loops over blocks of 64 bytes and their bit
// masks. So neither the length of a message nor the number of its variables decides a branch.
#pragma once

#include <cstdint>
#include <span>
#include <string_view>

#include "part/codec/string_list.h"
#include "part/part.h"

namespace wintrail::columnar {

class MessageSplitter {
 public:
  // Appends the variables of the padded `messages`. Returns their templates, which are valid until the next call.
  const StringList& split_messages(std::span<const std::string_view> messages, Buffer<uint32_t>& numbers,
                                   StringList& hex_values);

 private:
  // Where heads end.
  enum class HeadRule : uint8_t { kWholeStructures, kLimited, kBeforePlaceholder };

  // Bit i describes byte i of text_. A block of zeros precedes the messages, and one follows them.
  using Bits = Buffer<uint64_t>;

  // What precedes a position in the messages.
  struct BitCounts {
    uint32_t kept_bytes;
    uint32_t number_ends;
    uint32_t hex_starts;
    uint32_t id_ranges;
  };

  WINTRAIL_KERNEL bool split_heads(std::span<const std::string_view> messages, HeadRule rule, Buffer<uint32_t>& numbers,
                                   StringList& hex_values);
  WINTRAIL_KERNEL void join_heads(std::span<const std::string_view> messages, HeadRule rule);
  WINTRAIL_KERNEL void classify_bytes();
  WINTRAIL_KERNEL void extract_hex_values(StringList& hex_values);
  WINTRAIL_KERNEL size_t extract_hex_run(size_t start, StringList& hex_values);
  WINTRAIL_KERNEL void mark_hex_values(size_t start, size_t end, uint64_t value_starts, uint64_t separators);
  WINTRAIL_KERNEL void remove_variables();
  WINTRAIL_KERNEL bool write_trailers();
  WINTRAIL_KERNEL void append_tails(std::span<const std::string_view> messages);

  // The head of a message is the part that can have variables. Each is followed by zeros in place of its trailer.
  ByteBuffer text_;
  // The start of each head in text_, and then the end.
  Buffer<uint32_t> head_offsets_;
  bool has_tails_ = false;

  Bits digits_;
  Bits hex_digits_;
  Bits word_bytes_;
  Bits hex_run_starts_;
  // All bytes of a variable but the one that becomes its placeholder.
  Bits dropped_bytes_;
  Bits number_ends_;
  Bits hex_starts_;
  // From find_id_ranges, without the words that are hex values.
  Bits id_ranges_;
  // Before each block.
  Buffer<BitCounts> block_counts_;
  // The 8 bytes that end with each number.
  Buffer<uint64_t> number_texts_;

  StringList head_templates_;
  StringList whole_templates_;
};

}  // namespace wintrail::columnar
