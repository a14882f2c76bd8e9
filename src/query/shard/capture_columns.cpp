#include "query/shard/capture_columns.h"

#include "common/utf8.h"
#include "part/granule/message_template.h"
#include "part/template_reader.h"
#include "query/shard/row_budget.h"

namespace wintrail {
namespace {

constexpr uint64_t kMatchCostNs = 100;
constexpr uint64_t kRowCostNs = 10;
// Thousands of rows can share a long template.
constexpr size_t kMaxColumnBytes = size_t{4} << 20;

// The captures of a template, which hold for its rows, or those of one row.
struct Match {
  enum class Kind : uint8_t { kUnknown, kDependsOnRow, kUndecided, kTemplate, kMessage };

  Kind kind = Kind::kUnknown;
  // The template, or a copy of the part of the message that has the captures.
  std::string_view text;
  TextRange* captures = nullptr;
};

struct GranuleMatches {
  // First one for each template, and one for its rows with lines.
  std::span<Match> matches;
  std::span<uint32_t> row_matches;
};

class CaptureFinder {
 public:
  CaptureFinder(OpenGranule& granule, CaptureExtractor& extractor) : granule_(granule), extractor_(extractor) {}

  GranuleMatches match_rows(const RowList& rows) {
    const size_t template_count = templates_.get_template_count();
    std::vector<Match> matches(2 * template_count);
    const std::span row_matches = granule_.allocate_array<uint32_t>(granule_.get_index().row_count);
    const uint32_t* const row_templates = templates_.get_row_templates().data();
    RowList dependent_rows;
    for (const uint32_t row : rows) {
      const bool has_lines = templates_.has_row_lines(row);
      Match& match = matches[row_matches[row] = row_templates[row] + (has_lines ? template_count : 0)];
      if (match.kind == Match::Kind::kUnknown) match = match_template(row_templates[row], has_lines);
      if (match.kind == Match::Kind::kDependsOnRow) dependent_rows.push_back(row);
    }
    granule_.get_slice().add_cost(rows.size());
    if (dependent_rows.size() >= row_matches.size() / 8) granule_.get_reader().prepare_all_messages();
    RowBudget budget(granule_);
    for (const uint32_t row : dependent_rows) {
      if (budget.is_exhausted()) break;
      const std::string_view message = granule_.get_reader().read_message(row);
      row_matches[row] = matches.size();
      matches.push_back(match_message(message));
      budget.add_cost(kMatchCostNs + message.size());
    }
    const std::span copy = granule_.allocate_array<Match>(matches.size());
    std::ranges::copy(matches, copy.begin());
    return {copy, row_matches};
  }

 private:
  std::span<TextRange> allocate_captures() { return granule_.allocate_array<TextRange>(extractor_.get_names().size()); }

  Match match_template(uint32_t template_index, bool has_lines) {
    const std::optional<std::string_view> text = templates_.find_template_text(template_index);
    if (!text) return {Match::Kind::kDependsOnRow};
    // The text of a row without a message may be derived from its fields.
    if (text->empty()) return {Match::Kind::kUndecided};
    granule_.get_slice().context.check_cancellation();
    granule_.get_slice().add_cost(kMatchCostNs + text->size());
    const std::span captures = allocate_captures();
    if (!extractor_.match_template(*text, has_lines, captures)) return {Match::Kind::kDependsOnRow};
    return {Match::Kind::kTemplate, *text, captures.data()};
  }

  Match match_message(std::string_view message) {
    const std::span captures = allocate_captures();
    granule_.begin_value(message);
    try {
      extractor_.match_message(message, captures);
    } catch (const Failure& failure) {
      if (failure.get_error().code != ErrorCode::kLimitExceeded) throw;
      return {Match::Kind::kUndecided};
    }
    TextRange bounds{UINT32_MAX, 0};
    for (const TextRange capture : captures) {
      if (capture.size() > 0) bounds = {std::min(bounds.start, capture.start), std::max(bounds.end, capture.end)};
    }
    bounds.start = std::min(bounds.start, bounds.end);
    if (copied_byte_count_ + bounds.size() > kMaxColumnBytes) return {Match::Kind::kUndecided};
    copied_byte_count_ += bounds.size();
    for (TextRange& capture : captures) {
      if (capture.size() > 0) capture = {capture.start - bounds.start, capture.end - bounds.start};
    }
    return {Match::Kind::kMessage, granule_.copy_text(message.substr(bounds.start, bounds.size())), captures.data()};
  }

  OpenGranule& granule_;
  CaptureExtractor& extractor_;
  TemplateReader templates_{granule_.get_reader()};
  size_t copied_byte_count_ = 0;
};

LabelColumn build_column(OpenGranule& granule, const RowList& rows, const GranuleMatches& found, size_t name_index) {
  constexpr uint32_t kUndecidedCode = 1;
  constexpr uint32_t kFirstValueCode = 2;
  constexpr uint32_t kUnknownCode = UINT32_MAX;
  constexpr uint32_t kRenderedCode = UINT32_MAX - 1;
  TemplateReader templates(granule.get_reader());
  const size_t template_count = templates.get_template_count();
  const std::span ranges = granule.allocate_array<TextRange>(template_count);
  columnar::StringDictionary dictionary;
  size_t remaining_bytes = kMaxColumnBytes;
  const auto find_code = [&](uint32_t index) {
    const Match& match = found.matches[index];
    if (match.kind < Match::Kind::kTemplate) return kUndecidedCode;
    const TextRange range = match.captures[name_index];
    if (range == CaptureExtractor::kAbsentCapture) return kAbsentCode;
    if (range.size() > remaining_bytes) return kUndecidedCode;
    const std::string_view text = match.text.substr(range.size() > 0 ? range.start : 0, range.size());
    if (match.kind == Match::Kind::kMessage || !columnar::run_kernel<columnar::has_placeholder>(text)) {
      remaining_bytes -= text.size();
      return kFirstValueCode + dictionary.intern(text);
    }
    // If both are decided, the rows with lines have the captures of those without.
    ranges[index % template_count] = range;
    return text.size() * rows.size() > kMaxColumnBytes ? kUndecidedCode : kRenderedCode;
  };
  const std::span match_codes = granule.allocate_array<uint32_t>(found.matches.size());
  std::ranges::fill(match_codes, kUnknownCode);
  const std::span codes = granule.allocate_array<uint32_t>(granule.get_index().row_count);
  std::ranges::fill(codes, kAbsentCode);
  RowList rendered_rows = rows;
  bool has_undecided_row = false;
  keep_rows(rendered_rows, [&](uint32_t row) {
    uint32_t& code = match_codes[found.row_matches[row]];
    if (code == kUnknownCode) code = find_code(found.row_matches[row]);
    has_undecided_row |= code == kUndecidedCode;
    return (codes[row] = code) == kRenderedCode;
  });
  columnar::StringList texts;
  templates.render_ranges(rendered_rows, ranges, texts);
  const std::span indexes = granule.allocate_array<uint32_t>(texts.size());
  dictionary.intern_strings(texts, indexes.data());
  for (size_t index = 0; index < indexes.size(); ++index)
    codes[rendered_rows[index]] = kFirstValueCode + indexes[index];
  granule.get_slice().add_cost(rows.size() + (kRowCostNs * rendered_rows.size()));

  const columnar::StringList& strings = dictionary.get_strings();
  const std::string_view bytes = granule.copy_text(strings.bytes.get_view());
  const bool is_ascii = std::ranges::count_if(bytes, [](uint8_t byte) { return byte >= 0x80; }) == 0;
  const std::span values = granule.allocate_array<std::string_view>(kFirstValueCode + strings.size());
  values[kAbsentCode] = {};
  values[kUndecidedCode] = has_undecided_row ? kUndecidedValue : "";
  for (size_t index = 0; index < strings.size(); ++index) {
    const std::string_view value = bytes.substr(strings.offsets[index], strings[index].size());
    // The stage repairs such a value.
    values[kFirstValueCode + index] = is_ascii || is_valid_utf8(value) ? value : kUndecidedValue;
  }
  return {{EntryKind::kRow, codes}, values};
}

}  // namespace

LabelColumn read_capture_column(OpenGranule& granule, CaptureExtractor& extractor, const std::string& name) {
  const RowList* const rows = granule.get_selected_rows();
  if (rows == nullptr) return get_undecided_column();
  const auto& names = extractor.get_names();
  const size_t name_index = std::ranges::find(names, name) - names.begin();
  if (name_index == names.size()) return get_undecided_column();
  return granule.load_result(&names[name_index], [&] {
    const GranuleMatches matches =
        granule.load_result(&extractor, [&] { return CaptureFinder(granule, extractor).match_rows(*rows); });
    return build_column(granule, *rows, matches, name_index);
  });
}

}  // namespace wintrail
