#include "cli/terminal.h"

#include <absl/strings/ascii.h>
#include <poll.h>
#include <unistd.h>
#include <iostream>

#include <algorithm>
#include <csignal>
#include <cstdio>
#include <cstdlib>
#include <cstring>

#include "common/result.h"

namespace wintrail {
namespace {

struct ControlCharacter {
  uint32_t code_point = 0;
  size_t byte_count = 0;  // 0 if there is none.
};

ControlCharacter match_control_character(std::string_view text) {
  const auto get_byte = [&](size_t index) -> uint32_t {
    return index < text.size() ? static_cast<uint8_t>(text[index]) : 0;
  };
  const uint32_t lead = get_byte(0);
  if ((lead < 0x20 && lead != '\t') || lead == 0x7f) return {lead, 1};
  if (lead == 0xc2 && get_byte(1) >= 0x80 && get_byte(1) < 0xa0) return {get_byte(1), 2};
  if (lead != 0xe2 || (get_byte(1) & 0xc0) != 0x80 || (get_byte(2) & 0xc0) != 0x80) return {};
  const uint32_t code_point = 0x2000 | ((get_byte(1) & 0x3f) << 6) | (get_byte(2) & 0x3f);
  const bool is_override =
      (code_point >= 0x202a && code_point <= 0x202e) || (code_point >= 0x2066 && code_point <= 0x2069);
  return {code_point, is_override ? 3U : 0U};
}

size_t count_code_points(std::string_view text) {
  return std::ranges::count_if(text, [](char byte) { return (byte & 0xc0) != 0x80; });
}

// Unlike stdio, it waits for a pipe that the parent process has made non-blocking. Returns false, and sets errno.
bool write_text(int descriptor, std::string_view text) {
  while (!text.empty()) {
    const ssize_t byte_count = write(descriptor, text.data(), text.size());
    if (byte_count >= 0) {
      text.remove_prefix(byte_count);
    } else if (errno == EAGAIN) {
      pollfd request{.fd = descriptor, .events = POLLOUT};
      poll(&request, 1, /*timeout=*/-1);
    } else if (errno != EINTR) {
      return false;
    }
  }
  return true;
}

}  // namespace

std::string escape_control_characters(std::string_view text) {
  std::string escaped;
  escaped.reserve(text.size());
  while (!text.empty()) {
    const ControlCharacter control = match_control_character(text);
    if (control.byte_count == 0) {
      escaped.push_back(text.front());
    } else {
      escaped += fmt::format("\\u{:04x}", control.code_point);
    }
    text.remove_prefix(std::max<size_t>(control.byte_count, 1));
  }
  return escaped;
}

TextStyler::TextStyler(ColorMode mode)
    : uses_color_(mode == ColorMode::kAlways ||
                  (mode == ColorMode::kAuto && isatty(STDOUT_FILENO) != 0 && std::getenv("NO_COLOR") == nullptr)) {}

std::string TextStyler::format_text(std::string_view text, Style style) const {
  std::string escaped = escape_control_characters(text);
  if (!uses_color_ || style == Style::kPlain) return escaped;
  return fmt::format("\x1b[{}m{}\x1b[0m", static_cast<int>(style), escaped);
}

std::string format_table(const TextStyler& styler, const std::vector<TableRow>& rows) {
  const auto get_width = [](const TableCell& cell) { return count_code_points(escape_control_characters(cell.text)); };
  std::vector<size_t> widths;
  for (const TableRow& row : rows) {
    widths.resize(std::max(widths.size(), row.size()));
    for (size_t index = 0; index < row.size(); ++index) widths[index] = std::max(widths[index], get_width(row[index]));
  }
  std::string text;
  for (const TableRow& row : rows) {
    for (size_t index = 0; index < row.size(); ++index) {
      text += styler.format_text(row[index].text, &row == rows.data() ? Style::kBold : row[index].style);
      if (index + 1 < row.size()) text.append(widths[index] - get_width(row[index]) + 2, ' ');
    }
    text.push_back('\n');
  }
  return text;
}

std::string format_count(uint64_t count) { return fmt::to_string(fmt::group_digits(count)); }

void write_output(std::string_view text) {
  if (std::fflush(stdout) == 0 && write_text(STDOUT_FILENO, text)) return;
  // The event loop ignores SIGPIPE, so do what that signal would have done.
  if (errno == EPIPE) std::quick_exit(128 + SIGPIPE);
  throw_failure(ErrorCode::kInternal, "cannot write to standard output: {}", std::strerror(errno));
}

void print_diagnostic(std::string_view message) {
  print_progress("");
  std::string text = "wintrail: ";
  for (size_t start = 0; start <= message.size();) {
    const size_t end = std::min(message.find('\n', start), message.size());
    text +=
        fmt::format("{}{}\n", start == 0 ? "" : "  ", escape_control_characters(message.substr(start, end - start)));
    start = end + 1;
  }
  write_text(STDERR_FILENO, text);
}

void require_confirmation(std::string_view question) {
  fmt::print(stderr, "{} [y/N] ", question);
  std::string answer;
  if (!std::getline(std::cin, answer) || isatty(STDIN_FILENO) == 0) fmt::print(stderr, "\n");
  answer = absl::AsciiStrToLower(absl::StripAsciiWhitespace(answer));
  if (answer != "y" && answer != "yes") {
    throw_failure(ErrorCode::kBadRequest, "nothing was changed; answer yes, or pass --yes");
  }
}

void print_progress(std::string_view text) {
  if (isatty(STDERR_FILENO) != 0) fmt::print(stderr, "\r\x1b[K{}", escape_control_characters(text));
}

}  // namespace wintrail
