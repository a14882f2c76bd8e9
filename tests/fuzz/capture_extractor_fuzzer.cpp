// The input is the argument of a pattern or regexp stage, a zero byte, and a message template. The captures that a
// CaptureExtractor finds in the template must be those that it finds in messages of it, and those of RE2.
#include "query/pipeline/capture_extractor.h"
#include "support/template_automaton_checks.h"

namespace wintrail {
namespace {

using Captures = std::vector<std::optional<std::string>>;

// RE2 takes seconds to compile some longer expressions.
constexpr size_t kMaxExpressionBytes = 64;

std::string pad_text(const std::string& text) { return text + std::string(columnar::kPaddingBytes, 'a'); }

std::string_view get_view(std::string_view padded_text) {
  return padded_text.substr(0, padded_text.size() - columnar::kPaddingBytes);
}

// `offsets` has the offset in `message` of each offset in `ranges`, unless it is empty.
Captures read_captures(const std::string& message, std::span<const TextRange> ranges, std::span<const size_t> offsets) {
  const auto get_offset = [&](size_t offset) { return offsets.empty() ? offset : offsets[offset]; };
  Captures captures(ranges.size());
  for (size_t index = 0; index < ranges.size(); ++index) {
    const auto [start, end] = ranges[index];
    if (start == CaptureExtractor::kAbsentCapture.start) continue;
    captures[index] = message.substr(get_offset(start), get_offset(end) - get_offset(start));
  }
  return captures;
}

Captures match_with_regex(const RE2& regex, std::span<const std::string> names, const std::string& message) {
  std::vector<re2::StringPiece> groups(regex.NumberOfCapturingGroups() + 1);
  Captures captures(names.size());
  if (!regex.Match(message, 0, message.size(), RE2::UNANCHORED, groups.data(), std::ssize(groups))) return captures;
  for (size_t index = 0; index < names.size(); ++index)
    captures[index] = std::string(groups[regex.NamedCapturingGroups().at(names[index])]);
  return captures;
}

// `regex` is null for a pattern.
void check_extractor(CaptureExtractor& extractor, const RE2* regex, const std::string& text) {
  SeededRandom random(text.size());
  std::vector<TextRange> template_ranges(extractor.get_names().size());
  std::vector<TextRange> ranges(template_ranges.size());
  std::vector<size_t> offsets;
  for (const bool has_lines : {false, true}) {
    const bool is_decided = extractor.match_template(get_view(pad_text(text)), has_lines, template_ranges);
    for (int attempt = 0; attempt < 3; ++attempt) {
      std::string message = draw_template_message(text, random, offsets);
      if (has_lines) message += random.draw_element({"\n", "\nx1 a", "\n\n.X"});
      extractor.match_message(get_view(pad_text(message)), ranges);
      const Captures captures = read_captures(message, ranges, {});
      WINTRAIL_CHECK(regex == nullptr || captures == match_with_regex(*regex, extractor.get_names(), message),
                     "the captures of `{}` differ from those of RE2", message);
      WINTRAIL_CHECK(!is_decided || captures == read_captures(message, template_ranges, offsets),
                     "the captures of `{}` differ from those of its template", message);
    }
  }
}

}  // namespace

extern "C" int LLVMFuzzerTestOneInput(const uint8_t* data, size_t size) {
  const std::string input(reinterpret_cast<const char*>(data), size);
  const std::string expression = input.substr(0, input.find('\0'));
  const std::string text = input.substr(std::min(expression.size() + 1, size));
  if (expression.size() > kMaxExpressionBytes) return 0;
  const std::array<std::string, 2> names{"a", "b"};
  if (const auto pattern = capture_failure([&] { return LinePattern(expression); }))
    check_extractor(*make_pattern_extractor(*pattern, names), nullptr, text);
  const auto regex = std::make_shared<const RE2>(expression, RE2::Quiet);
  // The parser of the stage refuses a repeated name.
  if (regex->ok() && regex->NamedCapturingGroups().size() == regex->CapturingGroupNames().size())
    check_extractor(*make_regexp_extractor(regex, names), regex.get(), text);
  return 0;
}

}  // namespace wintrail
