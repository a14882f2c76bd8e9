#include "cli/object_boundaries.h"

#include <re2/re2.h>

#include <algorithm>
#include <utility>

#include "common/utf8.h"
#include "ingest/multiline_object.h"

namespace wintrail {
namespace {

using State = ObjectExtent::State;

std::string_view remove_byte_order_mark(std::string_view line) {
  return line.substr(line.starts_with(kByteOrderMark) ? kByteOrderMark.size() : 0);
}

bool is_opening_line(std::string_view line) {
  line = remove_byte_order_mark(line);
  return line == "{" || line == "{\r";
}

bool is_indented(std::string_view line) { return line.starts_with(' ') || line.starts_with('\t'); }

// True if `line` can stand between the braces of a JSON object, whose members need not be indented.
bool may_be_inside_object(std::string_view line) {
  static const RE2 kLiteralOrBlank(R"((?:-?\d[-+.\deE]*|true|false|null|\[\]?|\{\})?,?\s*)");
  return is_indented(line) || line.starts_with('"') || line.starts_with(']') ||
         RE2::FullMatch({line.data(), line.size()}, kLiteralOrBlank);
}

// Like find_unfinished_object, for a block whose opening brace is on a line of its own, and that may be malformed.
size_t find_unfinished_block(std::string_view lines) {
  bool are_all_indented = true;
  for (std::string_view rest = lines; !rest.empty();) {
    rest.remove_suffix(1);
    const std::string_view line = remove_byte_order_mark(rest.substr(rest.rfind('\n') + 1));
    rest = rest.substr(0, rest.rfind('\n') + 1);
    if (is_opening_line(line)) {
      return are_all_indented || may_be_json_object(lines.substr(rest.size())) ? rest.size() : lines.size();
    }
    if (!may_be_inside_object(line)) break;
    are_all_indented &= is_indented(line);
  }
  return lines.size();
}

struct LineScan {
  size_t last_object_end = 0;  // Of those that span lines.
  size_t unfinished_offset = 0;
  bool ends_with_text = false;
};

// Finds the objects that LineReader::read_irregular_object does.
LineScan scan_lines(std::string_view text, bool follows_text) {
  LineScan scan{.unfinished_offset = text.size(), .ends_with_text = follows_text};
  size_t search_end = 0;
  for (size_t next_offset = 0; next_offset < text.size();) {
    const size_t offset = next_offset;
    next_offset = std::min(text.find('\n', offset), text.size() - 1) + 1;
    std::string_view line = remove_byte_order_mark(text.substr(offset, next_offset - offset));
    line = line.substr(0, line.find_last_not_of(" \t\r\n") + 1);
    if (line.empty()) continue;
    const bool has_brace = line[line.find_first_not_of(" \t\r")] == '{';
    const bool is_event = has_brace && line.ends_with('}');
    const bool is_part_of_text = std::exchange(scan.ends_with_text, !is_event) && !line.starts_with('{');
    // No object continues with a brace after a brace, so NDJSON needs no scan.
    if (!has_brace || is_part_of_text || next_offset <= search_end ||
        (is_event && text.substr(next_offset).starts_with('{'))) {
      continue;
    }
    const ObjectExtent extent = scan_multiline_object(text.substr(offset));
    search_end = offset + extent.size;
    if (extent.state == State::kUnfinished) scan.unfinished_offset = offset;
    if (extent.state != State::kComplete) continue;
    scan.last_object_end = next_offset = search_end;
    scan.ends_with_text = false;
  }
  return scan;
}

}  // namespace

size_t find_unfinished_object(std::string_view lines) {
  const LineScan scan = scan_lines(lines, /*follows_text=*/false);
  return std::min(scan.unfinished_offset,
                  scan.last_object_end + find_unfinished_block(lines.substr(scan.last_object_end)));
}

bool may_be_json_object(std::string_view lines) {
  const size_t newline = lines.find('\n');
  if (!is_opening_line(lines.substr(0, newline))) return scan_multiline_object(lines).state != State::kInvalid;
  const size_t offset = lines.find_first_not_of(" \t\r\n", newline);
  return offset == std::string_view::npos || lines[offset] == '"';
}

bool starts_with_json_object(std::string_view text) {
  if (is_opening_line(text.substr(0, text.find('\n')))) return may_be_json_object(text);
  return scan_multiline_object(text).state == State::kComplete;
}

bool interrupts_object(std::string_view text, std::string_view object_lines) {
  return remove_byte_order_mark(text).starts_with('{') &&
         scan_multiline_object(std::string(object_lines) + '{').state == State::kInvalid;
}

size_t find_complete_size(std::string_view text) {
  const std::string_view lines = text.substr(0, text.rfind('\n') + 1);
  const size_t offset = find_unfinished_object(lines);
  return may_be_json_object(lines.substr(offset)) ? offset : lines.size();
}

size_t find_object_end(std::string_view text, size_t newline) {
  while (true) {
    const size_t line_start = newline + 1;
    newline = text.find('\n', line_start);
    if (newline == std::string_view::npos) return newline;
    const std::string_view line = text.substr(line_start, newline - line_start);
    if (!may_be_inside_object(line)) return remove_byte_order_mark(line).starts_with('{') ? line_start - 1 : newline;
  }
}

bool ends_with_text(std::string_view text, bool follows_text) { return scan_lines(text, follows_text).ends_with_text; }

}  // namespace wintrail
