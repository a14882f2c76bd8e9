#include "part/structure/structure_parser.h"

#include <absl/strings/ascii.h>

#include "part/structure/value_scanner.h"
#include "part/table/key_directory.h"

namespace wintrail::columnar {
namespace {

// Other results of parse_prefix than an index.
constexpr uint32_t kNoPrefix = UINT32_MAX;
constexpr uint32_t kTailReached = UINT32_MAX - 1;

constexpr size_t kMaxPathBytes = 512;
// Of objects, and again of the arrays and objects in one value.
constexpr size_t kMaxDepth = 32;

bool consume_logfmt_key(std::string_view& text, std::string_view& key) {
  const auto can_start_key = [](char byte) { return absl::ascii_isalpha(byte) || byte == '_' || byte == '@'; };
  key = {text.begin(), std::ranges::find_if_not(
                           text, [&](char byte) { return can_start_key(byte) || (byte >= '-' && byte <= '9'); })};
  text.remove_prefix(key.size());
  return consume_byte(text, '=') && !key.empty() && can_start_key(key[0]);
}

[[gnu::always_inline]] inline size_t measure_json_key(std::string_view text) {
  for (size_t offset = 0; offset < text.size(); offset += TextWindow::kSize) {
    const TextWindow window(&text[offset]);
    const uint64_t stops =
        window.match_byte('"') | window.match_byte('\\') | ~window.match_range(' ', kHexPlaceholder - 1);
    if (stops != 0) return offset + std::countr_zero(stops);
  }
  return text.size();
}

[[gnu::always_inline]] inline bool has_equals_sign(std::string_view text) {
  for (size_t offset = 0; offset < text.size(); offset += TextWindow::kSize) {
    if ((TextWindow(&text[offset]).match_byte('=') & make_low_mask(text.size() - offset)) != 0) return true;
  }
  return false;
}

bool is_blank(std::string_view text) { return std::ranges::all_of(text, is_json_space); }

// Text that is not UTF-8 can have bytes that only look like placeholders.
[[gnu::always_inline]] inline bool has_exact_placeholders(MessageTemplate message_template) {
  const PlaceholderCounts counts = count_placeholders(message_template.get_text());
  return counts.number_count == message_template.get_number_count() &&
         counts.hex_count == message_template.get_hex_count();
}

}  // namespace

// Removes keys and the openings of their objects, up to a value that is not an object with members.
WINTRAIL_KERNEL bool StructureParser::consume_json_key(std::string_view& text, uint32_t& scope,
                                                       std::string_view& leaf) {
  while (consume_json_token(text, '"')) {
    leaf = text.substr(0, measure_json_key(text));
    text.remove_prefix(leaf.size());
    const std::string_view parent = scope_paths_.get_strings()[scope];
    if (!consume_byte(text, '"') || !consume_json_token(text, ':') || parent.size() + leaf.size() > kMaxPathBytes)
      break;
    skip_json_space(text);
    if (std::string_view rest = text; !consume_byte(rest, '{') || consume_json_token(rest, '}')) return true;
    if (std::cmp_equal(std::ranges::count(parent, kPathSeparator), kMaxDepth)) break;
    text.remove_prefix(1);
    ByteBuffer path;
    path.append(parent);
    path.append(leaf);
    path.push_back(kPathSeparator);
    const uint32_t outer_scope = std::exchange(scope, scope_paths_.intern(path.get_view()));
    if (scope == outer_scopes_.size()) outer_scopes_.push_back(outer_scope);
  }
  return false;
}

WINTRAIL_KERNEL uint32_t StructureParser::parse_prefix(std::string_view& text, const Prefix& previous) {
  const char* const start = text.begin();
  uint32_t scope = previous.scope;
  const uint32_t tag = (2 * scope) + (previous.is_quoted ? 1 : 0);
  text.remove_prefix(previous.is_quoted ? 1 : 0);
  if (scope == kMessageStart) {
    scope = consume_byte(text, '{') ? kRootObject : kLogfmtPairs;
  } else if (scope == kLogfmtPairs) {
    if (is_blank(text)) return kTailReached;
    if (!text.starts_with(' ')) return kNoPrefix;
    text.remove_prefix(text.find_first_not_of(' '));
  } else {
    for (; consume_json_token(text, '}'); scope = outer_scopes_[scope]) {
      if (scope == kRootObject) return is_blank(text) ? kTailReached : kNoPrefix;
    }
    if (!consume_byte(text, ',')) return kNoPrefix;
  }
  std::string_view leaf;
  if (!(scope == kLogfmtPairs ? consume_logfmt_key(text, leaf) : consume_json_key(text, scope, leaf))) return kNoPrefix;
  const bool is_quoted = consume_byte(text, '"');
  const uint32_t prefix = prefix_texts_.intern({start, text.begin()}, tag);
  if (prefix < prefixes_.size()) return prefix;

  // In the key table alone, the hex flag tells a logfmt key from an equal JSON key.
  const auto type = static_cast<uint32_t>(is_quoted ? FieldType::kString : FieldType::kJson);
  const ShortText name = keys_.make_key(keys_.intern_parent(scope_paths_.get_strings()[scope]), leaf,
                                        scope == kLogfmtPairs ? type | kHexKindFlag : type);
  uint32_t key = 0;
  keys_.intern_keys(1, [&](size_t) { return name; }, &key);
  if (key == kinds_.size()) kinds_.push_back(scope == kLogfmtPairs ? type | kLogfmtKindFlag : type);
  prefixes_.push_back({key, scope, is_quoted, kNoPrefix});
  return prefix;
}

WINTRAIL_KERNEL bool StructureParser::parse_members(std::string_view text, const char* base) {
  // Whether parse_prefix would return `prefix`, given that it has followed the same prefix before.
  const auto consume_predicted_prefix = [&](uint32_t prefix) __attribute__((always_inline)) {
    const std::string_view expected = prefix_texts_.get_strings()[prefix];
    if (expected.size() >= text.size() || !are_padded_texts_equal(expected, text.substr(0, expected.size())))
      return false;
    const uint8_t next = text[expected.size()];
    if (!prefixes_[prefix].is_quoted && (next <= '"' || next == '{')) return false;
    text.remove_prefix(expected.size());
    return true;
  };
  const size_t max_size = values_.size() + kMaxMemberCount;
  Prefix current{0, kMessageStart, false, first_prefix_};
  for (uint32_t previous = kNoPrefix; values_.size() <= max_size;) {
    uint32_t prefix = current.successor;
    if (prefix == kNoPrefix || !consume_predicted_prefix(prefix)) {
      prefix = parse_prefix(text, current);
      if (prefix >= kTailReached) return prefix == kTailReached;
      (previous == kNoPrefix ? first_prefix_ : prefixes_[previous].successor) = prefix;
    }
    current = prefixes_[previous = prefix];
    const char* const value = text.begin();
    if (current.is_quoted) {
      bool has_escape = false;
      if (!consume_string_content(text, has_escape)) return false;
      if (has_escape) kinds_[current.key] |= kEscapeKindFlag;
    } else if (current.scope == kLogfmtPairs) {
      consume_unquoted_logfmt_value(text);
    } else if (!consume_simple_number(text) && !consume_json_value(text, kMaxDepth)) {
      return false;
    }
    members_.keys.push_back(prefix);
    values_.push_back({static_cast<uint32_t>(value - base), static_cast<uint32_t>(text.begin() - value)});
  }
  return false;
}

WINTRAIL_KERNEL void StructureParser::parse_all(const StringList& templates, std::span<const FurtherLines> lines) {
  for (size_t index = 0; index < templates.size(); ++index) {
    const MessageTemplate message_template(templates[index]);
    std::string_view text = message_template.get_text();
    const FurtherLines further_lines = lines.empty() ? FurtherLines::kNone : lines[index];
    const bool is_whole = further_lines == FurtherLines::kNone;
    if (is_whole && may_be_structured(text) && parse_members(text, templates.bytes.data()) &&
        has_exact_placeholders(message_template)) {
      formats_[index] = text[0] == '{' ? MessageFormat::kJson : MessageFormat::kLogfmt;
    } else {
      members_.keys.resize(members_.offsets.back());
      values_.resize(members_.offsets.back());
      skip_json_space(text);
      if (text.starts_with('{') || (text.empty() && !is_whole)) {
        formats_[index] = MessageFormat::kUnknown;
      } else {
        const bool may_have_pair = text.empty() || further_lines == FurtherLines::kAny || has_equals_sign(text);
        formats_[index] = may_have_pair ? MessageFormat::kText : MessageFormat::kTextWithoutPairs;
      }
    }
    members_.offsets.push_back(values_.size());
  }
}

void StructureParser::parse_templates(const StringList& templates, std::span<const FurtherLines> lines) {
  formats_.resize(templates.size());
  members_.clear();
  values_.clear();
  prefix_texts_.clear();
  prefixes_.clear();
  first_prefix_ = kNoPrefix;
  scope_paths_.clear();
  const std::array<char, kPaddingBytes> padding{};
  for (uint32_t scope = 0; scope <= kRootObject; ++scope) scope_paths_.intern({padding.data(), 0}, scope);
  outer_scopes_.assign(scope_paths_.size(), kMessageStart);
  keys_.clear();
  kinds_.clear();
  run_kernel<&StructureParser::parse_all>(this, templates, lines);
}

}  // namespace wintrail::columnar
