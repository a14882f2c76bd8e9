#include "part/granule/row_search.h"

#include <algorithm>
#include <numeric>

#include "part/granule/digit_filter.h"
#include "part/granule/message_search.h"

namespace wintrail::columnar {

std::span<const uint32_t> RowSearch::find_message_rows(GranuleDecoder& decoder, std::string_view substring,
                                                       uint32_t first_row, uint32_t end_row, bool ignores_ascii_case) {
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
  const LineDecoder& lines = decoder.read_line_dictionary();
  const Buffer<TemplateMatch> line_matches = match_lines(lines.get_dictionary(), substring, ignores_ascii_case);
  const auto has_candidate = [](const Buffer<TemplateMatch>& entries) {
    return std::ranges::count(entries, TemplateMatch::kNever) != std::ssize(entries);
  };
  const bool has_candidate_line = has_candidate(line_matches);
  if (!has_candidate(matches) && !has_candidate_line) return {};
  const uint32_t* template_indexes = decoder.read_template_indexes().template_indexes.data();
  if (has_candidate_line) decoder.read_lines();
  uint32_t* next = rows.data();
#pragma unroll 4
  for (uint32_t row = first_row; row < end_row; ++row) {
    *next = row;
    next += static_cast<size_t>(has_candidate_line || matches[template_indexes[row]] != TemplateMatch::kNever);
  }
  std::optional<DigitFilter> digits;
  rows.set_end(std::remove_if(rows.begin(), next, [&](uint32_t row) {
    TemplateMatch match = matches[template_indexes[row]];
    if (has_candidate_line) {
      for (const uint32_t line : lines.get_row_lines(row)) match = std::max(match, line_matches[line]);
    }
    if (match != TemplateMatch::kDependsOnVariables) return match == TemplateMatch::kNever;
    if (!digits) {
      const std::string_view hex_run = find_hex_run(substring, ignores_ascii_case);
      digits.emplace(decoder.read_messages(), substring, hex_run, next - rows.data());
    }
    if (!digits->may_match_row(row)) return true;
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
