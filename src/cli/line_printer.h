// Formats query results for a terminal or a pipe.
#pragma once

#include <string>
#include <string_view>
#include <vector>

#include "cli/terminal.h"

namespace wintrail {

enum class OutputFormat : uint8_t {
  kAuto,  // kText on a terminal, and kJson otherwise.
  kText,
  kJson,  // One object on each line.
  kRaw,   // Only the message, or the fields of a line that has none, as a JSON object.
};

class LinePrinter {
 public:
  // Occurrences of `highlighted_words` in a message or a field value are coloured.
  LinePrinter(OutputFormat format, ColorMode color, std::vector<std::string> highlighted_words = {});

  // `json_text` is a line as the API returns it. The result ends with a newline.
  std::string format_line(std::string_view json_text, bool is_context = false) const;
  // Goes between groups of context lines.
  std::string format_separator() const;
  // `body` is the response to a metric query.
  std::string format_series(std::string_view body) const;

 private:
  std::string format_message(std::string_view message, Style style) const;
  std::string highlight_words(std::string_view text, Style style, size_t start_offset = 0) const;

  bool is_terminal_;
  OutputFormat format_;
  TextStyler styler_;
  std::vector<std::string> highlighted_words_;
};

}  // namespace wintrail
