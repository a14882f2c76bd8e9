// The properties of signatures that hold for every line, for unit tests and the fuzz target.
#pragma once

#include <absl/strings/str_split.h>

#include <optional>
#include <string>

#include "common/utf8.h"
#include "part/granule/message_splitter.h"
#include "part/granule/message_template.h"
#include "query/patterns/signature.h"
#include "query/patterns/signature_words.h"

namespace wintrail {

// True if `line` is `signature` with some non-empty text for each mark.
inline bool is_abstraction_of(std::string_view signature, std::string_view line) {
  const std::vector<std::string> literals = absl::StrSplit(std::string(signature), std::string(kVariableMark));
  if (literals.size() == 1) return signature == line;
  if (!line.starts_with(literals.front()) || !line.ends_with(literals.back())) return false;
  size_t offset = literals.front().size();
  for (size_t index = 1; index + 1 < literals.size(); ++index) {
    offset = line.find(literals[index], offset + 1);
    if (offset == std::string_view::npos) return false;
    offset += literals[index].size();
  }
  return offset + literals.back().size() < line.size();
}

// Returns the property that `line` violates.
inline std::optional<std::string> find_signature_violation(std::string line) {
  constexpr size_t kMaxSignatureBytes = 2048;
  Signature signature;
  compute_signature(line, signature);
  const std::string text(signature.get_text());
  if (!is_valid_utf8(text)) return "it is not UTF-8";
  if (text.size() > kMaxSignatureBytes) return "it is too long";
  if (text.find(kAnyWordMark) != std::string::npos) return "it has the mark of a pattern";
  if (text.find("<_><_>") != std::string::npos) return "it has adjacent marks";
  if (!is_abstraction_of(text, line)) return "it has text that the line lacks: " + text;
  if (!matches_pattern(text, text)) return "it does not match itself";
  if (line.find(find_longest_literal(text)) == std::string::npos) return "the line lacks its longest literal";

  line.reserve(line.size() + columnar::kPaddingBytes);
  const std::string_view message = line;
  columnar::MessageSplitter splitter;
  columnar::Buffer<uint32_t> numbers;
  columnar::StringList hex_values;
  const std::string_view template_text =
      columnar::MessageTemplate(splitter.split_messages({&message, 1}, numbers, hex_values)[0]).get_text();
  columnar::StringList shortened;
  signatures::shorten_paths({&template_text, 1}, shortened);
  Signature from_template;
  compute_signature(shortened[0], from_template);
  if (from_template.depends_on_variables || from_template.get_text() == text) return std::nullopt;
  return "its template gives " + std::string(from_template.get_text()) + " instead of " + text;
}

}  // namespace wintrail
