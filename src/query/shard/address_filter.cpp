#include "query/shard/address_filter.h"

#include <absl/strings/ascii.h>

#include "part/codec/text_codec.h"
#include "part/granule/message_template.h"
#include "part/template_reader.h"

namespace wintrail {
namespace {

constexpr uint64_t kRowCostNs = 50;
constexpr size_t kMaxRangeBytes = 256;
// AddressRange::occurs_in looks this far for a separator.
constexpr size_t kLookaheadBytes = 4;

// Returns the bytes of a template that have every run of address characters with enough separators.
WINTRAIL_KERNEL TextRange find_address_range(std::string_view text, bool includes_ipv6) {
  const auto is_address_byte = [](char byte) {
    return absl::ascii_isxdigit(byte) || byte == '.' || byte == ':' || columnar::is_placeholder(byte);
  };
  TextRange range{static_cast<uint32_t>(text.size()), 0};
  for (size_t offset = 0; offset < text.size();) {
    const columnar::TextWindow window(&text[offset]);
    const uint64_t separators = (window.match_byte('.') | (includes_ipv6 ? window.match_byte(':') : 0)) &
                                columnar::make_low_mask(text.size() - offset);
    if (separators == 0) {
      offset += columnar::TextWindow::kSize;
      continue;
    }
    size_t start = offset + std::countr_zero(separators);
    size_t dot_count = 0;
    size_t colon_count = 0;
    for (offset = start; offset < text.size() && is_address_byte(text[offset]); ++offset) {
      dot_count += text[offset] == '.' ? 1 : 0;
      colon_count += text[offset] == ':' ? 1 : 0;
    }
    if (dot_count < 3 && (colon_count < 2 || !includes_ipv6)) continue;
    while (start > 0 && is_address_byte(text[start - 1])) --start;
    range = {std::min<uint32_t>(range.start, start),
             static_cast<uint32_t>(std::min(offset + kLookaheadBytes, text.size()))};
  }
  return {std::min(range.start, range.end), range.end};
}

// Returns whether each of `texts` has one of the substrings of `predicate`.
std::vector<bool> find_candidates(const columnar::StringList& texts, const MessagePredicate& predicate) {
  std::vector<bool> is_candidate(texts.size());
  for (const RequiredLiteral& literal : predicate.get_substrings()) {
    columnar::visit_strings_containing(texts.bytes.get_view(), texts.offsets, 0, literal.text,
                                       [&](size_t index) { is_candidate[index] = true; });
  }
  return is_candidate;
}

}  // namespace

RowList take_rows_with_address(OpenGranule& granule, const MessagePredicate& predicate, RowList& rows) {
  constexpr TextRange kUnknownRange{0, UINT32_MAX};
  constexpr TextRange kIrregularRange{0, UINT32_MAX - 1};
  TemplateReader templates(granule.get_reader());
  const std::span row_templates = templates.get_row_templates();
  std::vector<TextRange> ranges(templates.get_template_count(), kUnknownRange);
  const bool includes_ipv6 = std::ranges::count(predicate.get_substrings(), ":", &RequiredLiteral::text) > 0;
  const std::vector<bool> is_line_candidate = find_candidates(templates.read_line_dictionary(), predicate);
  const bool has_line_candidate = std::ranges::find(is_line_candidate, true) != is_line_candidate.end();
  RowList decided_rows;
  keep_rows(rows, [&](uint32_t row) {
    if (has_line_candidate && templates.has_row_lines(row) &&
        std::ranges::any_of(templates.read_row_lines(row), [&](uint32_t line) { return is_line_candidate[line]; })) {
      return true;
    }
    TextRange& range = ranges[row_templates[row]];
    if (range == kUnknownRange) {
      const std::optional<std::string_view> text = templates.find_template_text(row_templates[row]);
      range = text ? columnar::run_kernel<find_address_range>(*text, includes_ipv6) : kIrregularRange;
    }
    // The first of the lines could continue the lookahead.
    if (includes_ipv6 && range.size() > 0 && templates.has_row_lines(row)) return true;
    if (range.size() > 0 && range.size() <= kMaxRangeBytes) decided_rows.push_back(row);
    return range.size() > kMaxRangeBytes;
  });
  columnar::StringList texts;
  templates.render_ranges(decided_rows, ranges, texts);
  granule.get_slice().add_cost((kRowCostNs * (texts.size() + ranges.size())) + row_templates.size());
  granule.begin_value(texts.bytes.get_view());
  const std::vector<bool> is_candidate = find_candidates(texts, predicate);
  bool is_found = false;
  keep_rows(decided_rows, [&, index = size_t{0}](uint32_t) mutable {
    // Consecutive lines often have one client.
    if (index == 0 || texts[index] != texts[index - 1])
      is_found = is_candidate[index] && predicate.is_found_in(texts[index]);
    ++index;
    return is_found;
  });
  return decided_rows;
}

}  // namespace wintrail
