// Output for people. Text that came from a server or a file passes through escape_control_characters first.
#pragma once

#include <cstdint>
#include <string>
#include <string_view>
#include <vector>

namespace wintrail {

// Writes as \uXXXX every control character except the tab, and the bidirectional overrides. JSON stays valid.
// Other bytes are copied.
std::string escape_control_characters(std::string_view text);

// The values are SGR parameters.
enum class Style : uint8_t { kPlain = 0, kBold = 1, kDim = 2, kRed = 31, kGreen = 32, kYellow = 33, kCyan = 36 };

enum class ColorMode : uint8_t { kAuto, kAlways, kNever };

class TextStyler {
 public:
  // kAuto uses colour if standard output is a terminal and NO_COLOR is unset.
  explicit TextStyler(ColorMode mode);
  // Escapes `text`, and colours it.
  std::string format_text(std::string_view text, Style style = Style::kPlain) const;

 private:
  bool uses_color_;
};

struct TableCell {
  std::string text;
  Style style = Style::kPlain;
};
using TableRow = std::vector<TableCell>;

// Aligns the columns. The first row is the header.
std::string format_table(const TextStyler& styler, const std::vector<TableRow>& rows);
// "1,234,567"
std::string format_count(uint64_t count);

// Writes to standard output, unbuffered. Throws Failure, or ends the process if a pipe's reader has left.
void write_output(std::string_view text);
// Prints "wintrail: <message>" to standard error, over the progress line if there is one.
void print_diagnostic(std::string_view message);
// Asks `question` on standard error. Throws Failure(kBadRequest) unless the next line of standard input is y or yes.
void require_confirmation(std::string_view question);
// Replaces the progress line if standard error is a terminal.
void print_progress(std::string_view text);

}  // namespace wintrail
