// Finds the id tokens of messages that are held as templates and variables.
#pragma once

#include <cstdint>
#include <span>

#include "part/granule/message_template.h"
#include "part/id_substring.h"

namespace wintrail::columnar {

// Whether a message may have an id that is neither a hex value nor in its template's text.
inline bool needs_id_scan(MessageTemplate message_template) {
  return message_template.has_text_ids() && message_template.has_variables();
}

struct SplitMessages {
  const StringList& templates;
  std::span<const uint32_t> template_indexes;
  // Both are padded, and in row order.
  std::span<const uint32_t> numbers;
  const StringList& hex_values;
};

// Appends the hashes of the id tokens in the messages that need a scan. It may omit repetitions and whole hex values.
// It raises the sizes of `bounds` to those of the tokens.
void collect_variable_ids(const SplitMessages& messages, Buffer<uint32_t>& hashes, IdBounds& bounds);

// Appends the hashes of the long hex runs that are not variables: those after the head of a template, and in `lines`.
// Returns the bounds of the messages, apart from those that add_token_size raises.
IdBounds collect_hex_runs(const SplitMessages& messages, const StringList& lines, Buffer<uint32_t>& hashes);

}  // namespace wintrail::columnar
