#include "part/granule/row_search.h"

#include <algorithm>
#include <numeric>

#include "part/granule/digit_filter.h"
#include "part/granule/message_search.h"

namespace wintrail::columnar {

std::span<const uint32_t> RowSearch::find_message_rows(GranuleDecoder& decoder, std::string_view substring,
                                                       uint32_t first_row, uint32_t end_row, bool ignores_ascii_case,
                                                       bool is_absent_from_lines) {
  Buffer<uint32_t>& rows = rows_;
  rows.resize(end_row - first_row);
  if (substring.empty()) {
    std::iota(rows.begin(), rows.end(), first_row);
    return rows;
  }
  if (table_search_.find_rows(decoder, substring, ignores_ascii_case, first_row, end_row, rows)) return rows;
  const Buffer<TemplateMatch> matches =
      match_templates(decoder.read_templates().templates, substring, ignores_ascii_case, [&](std::string_view text) {
        return find_substring(decoder.read_hex_text().get_view(), text, 0) != std::string_view::npos;
      });
  const Buffer<TemplateMatch> line_matches =
      is_absent_from_lines
          ? Buffer<TemplateMatch>()
          : match_lines(decoder.read_line_dictionary().get_dictionary(), substring, ignores_ascii_case);
  const auto has_candidate = [](const Buffer<TemplateMatch>& entries) {
    return std::ranges::count(entries, TemplateMatch::kNever) != std::ssize(entries);
  };
  const bool has_candidate_line = has_candidate(line_matches);
  if (!has_candidate(matches) && !has_candidate_line) return {};
  const Buffer<TemplateMatch> row_matches =
      std::ranges::count(matches, TemplateMatch::kDependsOnVariables) == 0
          ? expand_template_matches(matches, decoder.read_row_templates())
          : match_rows_by_digits(decoder.open_message_cursor(), matches, substring,
                                 find_hex_run(substring, ignores_ascii_case));
  if (has_candidate_line) {
    const LineDecoder& lines = decoder.read_lines();
    for (uint32_t row = first_row; row < end_row; ++row) {
      for (const uint32_t line : lines.get_row_lines(row))
        row_matches[row] = std::max(row_matches[row], line_matches[line]);
    }
  }
  uint32_t* next = rows.data();
  for (uint32_t start = first_row; start < end_row; start += TextWindow::kSize) {
    const TextWindow window(reinterpret_cast<const char*>(&row_matches[start]));
    uint64_t bits = ~window.match_byte(static_cast<uint8_t>(TemplateMatch::kNever)) & make_low_mask(end_row - start);
    for (; bits != 0; bits &= bits - 1) *next++ = start + std::countr_zero(bits);
  }
  rows.set_end(std::remove_if(rows.begin(), next, [&](uint32_t row) {
    if (row_matches[row] == TemplateMatch::kAlways) return false;
    decoder.render_message(row, message_);
    const std::string_view message = message_.get_view();
    if (ignores_ascii_case) fold_ascii_case(message, folded_message_);
    return find_substring(ignores_ascii_case ? folded_message_.get_view() : message, substring, 0) ==
           std::string_view::npos;
  }));
  return rows;
}

std::span<const uint32_t> RowSearch::find_empty_message_rows(GranuleDecoder& decoder) {
  rows_.clear();
  for (const uint32_t empty_index : find_empty_templates(decoder.read_templates().templates)) {
    for (uint32_t row = 0; const uint32_t index : decoder.read_template_indexes().template_indexes) {
      if (index == empty_index) rows_.push_back(row);
      ++row;
    }
  }
  std::ranges::sort(rows_);
  return rows_;
}

}  // namespace wintrail::columnar
