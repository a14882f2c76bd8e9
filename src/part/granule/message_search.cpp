#include "part/granule/message_search.h"

#include <algorithm>
#include <optional>
#include <ranges>

#include "part/codec/text_codec.h"
#include "part/granule/message_template.h"

namespace wintrail::columnar {
namespace {

// What a template must have for one of its messages to contain a substring.
struct SubstringRequirements {
  // The template's text contains this, because no variable can overlap it.
  std::string_view literal;
  // The template's text contains this, or the template has a hex value.
  std::string_view hex_run;
};

bool is_digit(char byte) { return byte >= '0' && byte <= '9'; }
bool is_hex_digit(char byte) { return is_digit(byte) || (byte >= 'a' && byte <= 'f'); }

bool can_variable_contain(uint8_t placeholder, char byte) {
  return placeholder == kHexPlaceholder ? is_hex_digit(byte) : placeholder == kNumberPlaceholder && is_digit(byte);
}

// Returns how many bytes at the start of a template's `text` can stand for a text that starts with `remainder`.
std::optional<size_t> measure_overlap(const auto& text, const auto& remainder) {
  auto byte = text.begin();
  for (auto next = remainder.begin(); next != remainder.end(); ++byte) {
    if (byte == text.end()) return std::nullopt;
    if (*byte == *next) {
      ++next;
      continue;
    }
    const auto can_contain = [placeholder = *byte](char other) { return can_variable_contain(placeholder, other); };
    if (!can_contain(*next)) return std::nullopt;
    // A variable is a whole run, unless the next byte of the template can continue it. A fragment of a template
    // ends with the variable before the next one.
    if (byte + 1 == text.end() || is_placeholder(byte[1]) || can_contain(byte[1])) return text.size();
    next = std::find_if_not(next, remainder.end(), can_contain);
  }
  return byte - text.begin();
}

SubstringRequirements analyze_substring(std::string_view substring) {
  SubstringRequirements requirements;
  size_t literal_start = 0;
  const auto end_literal = [&](size_t end, size_t next_start) {
    if (end - literal_start > requirements.literal.size()) {
      requirements.literal = substring.substr(literal_start, end - literal_start);
    }
    literal_start = next_start;
  };
  for (size_t start = 0, end = 0; start < substring.size(); start = std::max(end, start + 1)) {
    end = std::find_if_not(substring.begin() + start, substring.end(), is_hex_digit) - substring.begin();
    const std::string_view run = substring.substr(start, end - start);
    if (run.empty()) continue;
    if (start == 0 || end == substring.size() || run.size() >= kMinUuidGroupLength ||
        std::ranges::any_of(run, is_digit)) {
      end_literal(start, end);
    }
    if (run.size() >= kMinHexValueLength && !std::ranges::all_of(run, is_digit)) requirements.hex_run = run;
  }
  end_literal(substring.size(), substring.size());
  return requirements;
}

// Returns the bytes of `window` that can stand for `byte`.
[[gnu::always_inline]] inline uint64_t match_possible_bytes(const TextWindow& window, char byte) {
  return window.match_byte(byte) | (is_hex_digit(byte) ? window.match_byte(kHexPlaceholder) : 0) |
         (is_digit(byte) ? window.match_byte(kNumberPlaceholder) : 0);
}

// Returns the part of a template's padded `text` that has every occurrence of `substring` for any values of the
// variables, which is empty if there can be none. `substring` has no placeholder byte. `literal` is from
// analyze_substring(substring), and is not empty.
WINTRAIL_KERNEL TextRange find_possible_range(std::string_view text, std::string_view substring,
                                              std::string_view literal) {
  const size_t literal_start = literal.data() - substring.data();
  const std::string_view before = substring.substr(0, literal_start);
  const std::string_view after = substring.substr(literal_start + literal.size());
  TextRange range{static_cast<uint32_t>(text.size()), 0};
  // Repetitive text would make the comparisons quadratic, so only the first occurrences are ruled out.
  size_t remaining_occurrences = 16;
  const size_t end = text.size() - std::min(text.size(), literal.size() + (after.empty() ? 0 : 1) - 1);
  for (size_t offset = before.empty() ? 0 : 1; offset < end; offset += TextWindow::kSize) {
    // The literal of an address is one dot, so the bytes beside it rule out most.
    uint64_t starts = TextWindow(&text[offset]).match_byte(literal.front()) & make_low_mask(end - offset) &
                      TextWindow(&text[offset + literal.size() - 1]).match_byte(literal.back());
    if (!before.empty()) starts &= match_possible_bytes(TextWindow(&text[offset - 1]), before.back());
    if (!after.empty()) starts &= match_possible_bytes(TextWindow(&text[offset + literal.size()]), after.front());
    for (; starts != 0; starts &= starts - 1) {
      const size_t start = offset + std::countr_zero(starts);
      if (literal.size() > 2 && text.substr(start, literal.size()) != literal) continue;
      if (remaining_occurrences-- == 0) return {0, static_cast<uint32_t>(text.size())};
      const auto trailing_size = measure_overlap(text.substr(start + literal.size()), after);
      if (!trailing_size) continue;
      const auto leading_size =
          measure_overlap(std::views::reverse(text.substr(0, start)), std::views::reverse(before));
      if (!leading_size) continue;
      range = {std::min<uint32_t>(range.start, start - *leading_size),
               std::max<uint32_t>(range.end, start + literal.size() + *trailing_size)};
    }
  }
  return {std::min(range.start, range.end), range.end};
}

}  // namespace

Buffer<TemplateMatch> match_templates(const StringList& templates, std::string_view substring, bool ignores_ascii_case,
                                      const std::function<bool(std::string_view)>& do_hex_values_contain,
                                      std::span<TextRange> ranges) {
  // Invalid UTF-8 can equal a placeholder, so finding it in a template proves nothing.
  const bool has_placeholder = std::ranges::any_of(
      substring, [](uint8_t byte) { return byte == kNumberPlaceholder || byte == kHexPlaceholder; });
  SubstringRequirements requirements = analyze_substring(substring);
  ByteBuffer folded_bytes;
  if (ignores_ascii_case) {
    fold_ascii_case(templates.bytes.get_view(), folded_bytes);
    // Upper-case hex digits do not form hex values.
    requirements.hex_run = {};
  }
  const std::string_view bytes = ignores_ascii_case ? folded_bytes.get_view() : templates.bytes.get_view();
  Buffer<TemplateMatch> matches(templates.size(), TemplateMatch::kNever);
  const bool may_be_in_hex_value = !requirements.hex_run.empty() && do_hex_values_contain(requirements.hex_run);
  const auto get_text = [&](size_t index) {
    return bytes.substr(templates.offsets[index], templates[index].size() - MessageTemplate::kTrailerBytes);
  };
  const auto classify_candidate = [&](size_t index) {
    const MessageTemplate message_template(templates[index]);
    const auto contains = [&](std::string_view text) {
      return find_substring(get_text(index), text, 0) != std::string_view::npos;
    };
    if (!has_placeholder && (requirements.literal.size() == substring.size() || contains(substring))) {
      matches[index] = TemplateMatch::kAlways;
      return;
    }
    const TextRange range = !has_placeholder && message_template.has_variables()
                                ? run_kernel<find_possible_range>(get_text(index), substring, requirements.literal)
                                : TextRange();
    if ((has_placeholder || range.size() > 0) &&
        (requirements.hex_run.empty() || (may_be_in_hex_value && message_template.get_hex_count() > 0) ||
         contains(requirements.hex_run))) {
      matches[index] = TemplateMatch::kDependsOnVariables;
      if (!ranges.empty()) ranges[index] = range;
    }
  };
  if (!requirements.literal.empty()) {
    visit_strings_containing(bytes, templates.offsets, MessageTemplate::kTrailerBytes, requirements.literal,
                             classify_candidate);
    return matches;
  }
  // The substring is one run of hex digits. A template that lacks it needs a variable that can hold a part of it.
  const bool has_digit = std::ranges::any_of(substring, is_digit);
  if (requirements.hex_run.empty() || may_be_in_hex_value) {
    const bool needs_hex_value = !has_digit || !requirements.hex_run.empty();
    for (size_t index = 0; index < templates.size(); ++index) {
      const MessageTemplate entry(templates[index]);
      const bool is_candidate = entry.get_hex_count() + (needs_hex_value ? 0 : entry.get_number_count()) > 0;
      matches[index] = is_candidate ? TemplateMatch::kDependsOnVariables : TemplateMatch::kNever;
    }
  }
  visit_strings_containing(bytes, templates.offsets, MessageTemplate::kTrailerBytes, substring,
                           [&](size_t index) { matches[index] = TemplateMatch::kAlways; });
  return matches;
}

std::string_view find_required_literal(std::string_view substring) { return analyze_substring(substring).literal; }

std::string_view find_longest_digit_run(std::string_view text) {
  std::string_view longest;
  for (size_t start = 0, end = 0; end < text.size(); ++end) {
    if (!is_digit(text[end])) start = end + 1;
    if (end + 1 - start > longest.size()) longest = text.substr(start, end + 1 - start);
  }
  return longest;
}

std::string_view find_hex_run(std::string_view substring, bool ignores_ascii_case) {
  return ignores_ascii_case ? std::string_view() : analyze_substring(substring).hex_run;
}

Buffer<TemplateMatch> match_lines(const StringList& lines, std::string_view substring, bool ignores_ascii_case) {
  if (substring.find('\n') != std::string_view::npos) return {lines.size(), TemplateMatch::kDependsOnVariables};
  ByteBuffer folded_bytes;
  if (ignores_ascii_case) fold_ascii_case(lines.bytes.get_view(), folded_bytes);
  Buffer<TemplateMatch> matches(lines.size(), TemplateMatch::kNever);
  visit_strings_containing((ignores_ascii_case ? folded_bytes : lines.bytes).get_view(), lines.offsets, 0, substring,
                           [&](size_t index) { matches[index] = TemplateMatch::kAlways; });
  return matches;
}

Buffer<TemplateMatch> expand_template_matches(std::span<const TemplateMatch> matches,
                                              std::span<const uint32_t> template_indexes) {
  Buffer<TemplateMatch> row_matches(template_indexes.size());
#pragma unroll 4
  for (TemplateMatch* match = row_matches.data(); const uint32_t index : template_indexes) *match++ = matches[index];
  return row_matches;
}

std::vector<uint32_t> find_empty_templates(const StringList& templates) {
  const auto is_empty = [offsets = templates.offsets.data()](size_t index) {
    return offsets[index + 1] - offsets[index] == MessageTemplate::kTrailerBytes;
  };
  // Counting is vectorised, and there is rarely any.
  const size_t count = std::ranges::count_if(std::views::iota(size_t{0}, templates.size()), is_empty);
  std::vector<uint32_t> indexes;
  for (uint32_t index = 0; indexes.size() < count; ++index) {
    if (is_empty(index)) indexes.push_back(index);
  }
  return indexes;
}

}  // namespace wintrail::columnar
