#include "part/granule/row_search.h"

#include <algorithm>
#include <numeric>

#include "part/granule/digit_filter.h"
#include "part/granule/message_search.h"
#include "part/granule/number_directory.h"
#include "part/granule/range_renderer.h"

namespace wintrail::columnar {
namespace {

// Longer ranges cost more to render than the digit filter does.
constexpr uint32_t kMaxRenderedRangeBytes = 128;

bool has_hex_text(std::string_view variables, std::string_view text) {
  return find_substring(read_hex_bytes(ByteReader(variables)).get_view(), text, 0) != std::string_view::npos;
}

// Returns false if `substring` has a run that only a variable can have, and none does. Reads no template.
bool may_variables_complete(GranuleDecoder& decoder, std::string_view substring, std::string_view hex_run) {
  const IdBounds& bounds = decoder.get_granule().location->id_bounds;
  if (!hex_run.empty() && !bounds.may_have_literal_hex_run)
    return decoder.find_in_variables([&](std::string_view variables) { return has_hex_text(variables, hex_run); });
  const std::string_view digits = find_longest_digit_run(substring);
  if (bounds.max_literal_digit_count == IdBounds::kUnknownDigitCount ||
      digits.size() <= std::max(bounds.max_literal_digit_count, kMinSearchedDigitCount - 1)) {
    return true;
  }
  return decoder.find_in_variables([&](std::string_view variables) {
    return may_numbers_contain(variables, digits) || has_hex_text(variables, digits);
  });
}

// True if each template that depends on its variables has a short range, whose variables are not in a table.
bool can_render_ranges(MessageCursor& cursor, std::span<const TemplateMatch> matches,
                       std::span<const TextRange> ranges) {
  for (size_t index = 0; index < matches.size(); ++index) {
    if (matches[index] != TemplateMatch::kDependsOnVariables) continue;
    if (ranges[index].size() == 0 || ranges[index].size() > kMaxRenderedRangeBytes || !cursor.is_unstructured(index) ||
        !run_kernel<has_only_variable_placeholders>(MessageTemplate(cursor.get_templates()[index]))) {
      return false;
    }
  }
  return true;
}

// Writes the rows in [first_row, end_row) whose match is from `min_match` to `max_match`, and returns their end.
WINTRAIL_KERNEL uint32_t* list_rows(const TemplateMatch* matches, TemplateMatch min_match, TemplateMatch max_match,
                                    uint32_t first_row, uint32_t end_row, uint32_t* output) {
  for (uint32_t start = first_row; start < end_row; start += TextWindow::kSize) {
    const TextWindow window(reinterpret_cast<const char*>(&matches[start]));
    uint64_t bits = window.match_range(static_cast<uint8_t>(min_match), static_cast<uint8_t>(max_match)) &
                    make_low_mask(end_row - start);
    for (; bits != 0; bits &= bits - 1) *output++ = start + std::countr_zero(bits);
  }
  return output;
}

}  // namespace

void RowSearch::search_ranges(GranuleDecoder& decoder, std::span<const uint32_t> rows,
                              std::span<const TextRange> ranges, std::string_view substring, bool ignores_ascii_case,
                              TemplateMatch* row_matches) {
  render_ranges(decoder, rows, ranges, texts_);
  for (const uint32_t row : rows) row_matches[row] = TemplateMatch::kNever;
  if (ignores_ascii_case) fold_ascii_case(texts_.bytes.get_view(), folded_message_);
  visit_strings_containing((ignores_ascii_case ? folded_message_ : texts_.bytes).get_view(), texts_.offsets, 0,
                           substring, [&](size_t index) { row_matches[rows[index]] = TemplateMatch::kAlways; });
}

std::span<const uint32_t> RowSearch::find_message_rows(GranuleDecoder& decoder, std::string_view substring,
                                                       uint32_t first_row, uint32_t end_row, bool ignores_ascii_case,
                                                       bool is_absent_from_lines) {
  Buffer<uint32_t>& rows = rows_;
  rows.resize(end_row - first_row);
  if (substring.empty()) {
    std::iota(rows.begin(), rows.end(), first_row);
    return rows;
  }
  const std::string_view hex_run = find_hex_run(substring, ignores_ascii_case);
  if (!may_variables_complete(decoder, substring, hex_run)) return {};
  if (table_search_.find_rows(decoder, substring, ignores_ascii_case, first_row, end_row, rows)) return rows;
  const StringList& templates = decoder.read_templates().templates;
  const Buffer<TextRange> ranges(templates.size(), {});
  const auto do_hex_values_contain = [&](std::string_view text) {
    return decoder.find_in_variables([&](std::string_view variables) { return has_hex_text(variables, text); });
  };
  const Buffer<TemplateMatch> matches =
      match_templates(templates, substring, ignores_ascii_case, do_hex_values_contain, ranges);
  const Buffer<TemplateMatch> line_matches =
      is_absent_from_lines
          ? Buffer<TemplateMatch>()
          : match_lines(decoder.read_line_dictionary().get_dictionary(), substring, ignores_ascii_case);
  const auto has_candidate = [](const Buffer<TemplateMatch>& entries) {
    return std::ranges::count(entries, TemplateMatch::kNever) != std::ssize(entries);
  };
  const bool has_candidate_line = has_candidate(line_matches);
  if (!has_candidate(matches) && !has_candidate_line) return {};
  constexpr TemplateMatch kDepends = TemplateMatch::kDependsOnVariables;
  const bool needs_variables = std::ranges::count(matches, kDepends) > 0;
  // A substring with a line feed may continue in the lines of a message.
  const bool uses_ranges = needs_variables && substring.find('\n') == std::string_view::npos &&
                           can_render_ranges(decoder.open_message_cursor(), matches, ranges);
  const Buffer<TemplateMatch> row_matches =
      needs_variables && !uses_ranges ? match_rows_by_digits(decoder.open_message_cursor(), matches, substring, hex_run)
                                      : expand_template_matches(matches, decoder.read_row_templates());
  if (uses_ranges) {
    rows.set_end(run_kernel<list_rows>(row_matches.data(), kDepends, kDepends, first_row, end_row, rows.data()));
    search_ranges(decoder, rows, ranges, substring, ignores_ascii_case, row_matches.data());
  }
  if (has_candidate_line) {
    const LineDecoder& lines = decoder.read_lines();
    for (uint32_t row = first_row; row < end_row; ++row) {
      for (const uint32_t line : lines.get_row_lines(row))
        row_matches[row] = std::max(row_matches[row], line_matches[line]);
    }
  }
  uint32_t* const next =
      run_kernel<list_rows>(row_matches.data(), kDepends, TemplateMatch::kAlways, first_row, end_row, rows.data());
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
