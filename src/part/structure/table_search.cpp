#include "part/structure/table_search.h"

#include "part/granule/message_search.h"
#include "part/structure/value_scanner.h"

namespace wintrail::columnar {
namespace {

// Gives each pattern a trailer, so that it can be searched like a template.
WINTRAIL_KERNEL void make_pattern_templates(std::span<const std::string_view> patterns, StringList& templates) {
  templates.clear();
  for (const std::string_view pattern : patterns) {
    const PlaceholderCounts counts = count_placeholders(pattern);
    char* const trailer =
        append_padded(templates.bytes.extend(pattern.size() + MessageTemplate::kTrailerBytes), pattern);
    trailer[0] = static_cast<char>(counts.number_count);
    trailer[1] = static_cast<char>(counts.hex_count);
    templates.offsets.push_back(templates.bytes.size());
  }
}

bool can_span_tail(std::string_view substring) {
  return substring.find_first_of("\"}") != std::string_view::npos || is_json_space(substring.back());
}

}  // namespace

// The result is valid until the next call.
std::string_view TableSearch::fold_text(std::string_view text) {
  if (!ignores_ascii_case_) return text;
  fold_ascii_case(text, folded_);
  return folded_.get_view();
}

bool TableSearch::may_overlap_prefix(const StringList& prefixes) {
  const std::string_view bytes = fold_text(prefixes.bytes.get_view());
  if (find_substring(bytes, substring_, 0) != std::string_view::npos) return true;
  // One of these, or a quote, is on each side of a value.
  if (substring_.find_first_of(":,= \t\r\n") == std::string_view::npos) return false;
  for (size_t index = 0; index < prefixes.size(); ++index) {
    const std::string_view prefix = bytes.substr(prefixes.offsets[index], prefixes[index].size());
    check_format(!prefix.empty(), "a prefix is empty");
    for (size_t start = 0; (start = substring_.find(prefix.front(), start + 1)) != std::string_view::npos;) {
      if (prefix.starts_with(substring_.substr(start, prefix.size()))) return true;
    }
    for (size_t end = 0; (end = substring_.find(prefix.back(), end) + 1) != 0;) {
      if (prefix.ends_with(substring_.substr(0, end))) return true;
    }
  }
  return false;
}

// Returns false if the key's variables cannot be read by themselves.
bool TableSearch::match_key(GranuleDecoder& decoder, uint32_t key, std::span<const std::string_view> values) {
  ColumnTable& table = *decoder.open_message_table();
  const std::string_view payload = table.read_payload(key);
  if (values.empty() || (payload.empty() && find_substring(fold_text(join_adjacent_values(values)), substring_, 0) ==
                                                std::string_view::npos))
    return true;
  run_kernel<make_pattern_templates>(values, pattern_templates_);
  const Buffer<TemplateMatch> matches =
      match_templates(pattern_templates_, substring_, ignores_ascii_case_, [&](std::string_view text) {
        return find_substring(read_hex_bytes(ByteReader(payload)).get_view(), text, 0) != std::string_view::npos;
      });
  if (std::ranges::count(matches, TemplateMatch::kNever) == std::ssize(matches)) return true;
  const ColumnValues column = table.read_column(key);
  for (size_t cell = 0; cell < column.entries.size(); ++cell) {
    template_matches_[column.entries[cell]] |=
        static_cast<uint8_t>(matches[column.value_indexes[cell]] == TemplateMatch::kAlways);
  }
  if (std::ranges::count(matches, TemplateMatch::kDependsOnVariables) == 0) return true;
  if (!column_.open_column(column, table.read_entry_row_counts())) return false;
  column_.get_layout().read_variables(ByteReader(payload), column_.get_variables());
  column_.mark_substring_rows(
      {substring_, ignores_ascii_case_, matches}, [&] { return decoder.read_row_templates(); }, row_matches_);
  return true;
}

bool TableSearch::find_rows(GranuleDecoder& decoder, std::string_view substring, bool ignores_ascii_case,
                            uint32_t first_row, uint32_t end_row, Buffer<uint32_t>& rows) {
  // Comparing a longer one with each prefix could take quadratic time.
  constexpr size_t kMaxSubstringBytes = 128;
  if (!decoder.get_granule().location->has_message_table() || substring.size() > kMaxSubstringBytes ||
      can_span_tail(substring) || std::ranges::any_of(substring, is_placeholder))
    return false;
  const MessageDecoder& stored = decoder.read_stored_templates();
  if (!stored.lines.empty() ||
      (!decoder.has_only_tails() && substring.find_first_of("0123456789") == std::string_view::npos))
    return false;
  substring_ = substring;
  ignores_ascii_case_ = ignores_ascii_case;
  const MessageTableReader& members = decoder.read_members();
  if (may_overlap_prefix(members.get_prefixes())) return false;

  template_matches_.assign(stored.templates.size(), 0);
  Buffer<TemplateMatch> unstructured_matches;
  for (size_t index = 0; index < stored.templates.size(); ++index) {
    if (members.is_structured(index)) continue;
    if (unstructured_matches.empty())
      unstructured_matches =
          match_templates(stored.templates, substring, ignores_ascii_case, [](std::string_view) { return true; });
    if (unstructured_matches[index] == TemplateMatch::kDependsOnVariables) return false;
    template_matches_[index] = static_cast<uint8_t>(unstructured_matches[index] == TemplateMatch::kAlways);
  }
  row_matches_.assign(decoder.get_granule().row_count, 0);
  for (uint32_t key = 0; const ColumnValues& column : members.get_columns()) {
    if (!match_key(decoder, key++, column.values)) return false;
  }
  if (std::ranges::max(template_matches_) != 0) {
    for (uint8_t* match = row_matches_.data(); const uint32_t index : decoder.read_row_templates())
      *match++ |= template_matches_[index];
  }
  rows.clear();
  for (uint32_t start = first_row; start < end_row; start += TextWindow::kSize) {
    uint64_t bits =
        TextWindow(reinterpret_cast<const char*>(&row_matches_[start])).match_byte(1) & make_low_mask(end_row - start);
    for (; bits != 0; bits &= bits - 1) rows.push_back(start + std::countr_zero(bits));
  }
  return true;
}

}  // namespace wintrail::columnar
