#include "support/structured_messages.h"

#include <re2/re2.h>

namespace wintrail::part_model {
namespace {

std::string draw_number(size_t kind, SeededRandom& random) {
  switch (kind) {
    case 0:
      return random.draw_element<std::string>({"200", "200", "404", "503"});
    case 1:
      return fmt::format("{}.{:03}", random.draw_index(12), random.draw_index(1000));
    case 2:
      return fmt::format("{}", static_cast<int64_t>(random.draw_bits()) >> random.draw_integer(14, 63));
    case 3:
      return fmt::format("{}.{}", random.draw_bits() >> random.draw_index(64),
                         random.draw_bits() >> random.draw_index(64));
    default:
      return random.draw_element<std::string>({"0", "-0", "-0.0", "1e5", "2.5E-3", "7"});
  }
}

std::string draw_word(size_t kind, SeededRandom& random) {
  switch (kind) {
    case 0:
      return random.draw_element<std::string>({"GET", "POST", "", "v2", "é"});
    case 1:
      return fmt::format("10.0.{}.{}", random.draw_index(3), random.draw_index(200));
    case 2:
      return fmt::format("/api/{}/{:04}", random.draw_element({"users", "orders"}), random.draw_index(100'000));
    case 3:
      return fmt::format("{:016x}-{}", random.draw_index(9) * 0x9e3779b97f4a7c15, random.draw_index(3));
    case 4:
      return fmt::format("{}:{}:{}", random.draw_bits(), random.draw_bits() >> 30, random.draw_index(2));
    default:
      return fmt::format("{:c}{:c}{:c}", static_cast<char>('g' + random.draw_index(20)),
                         static_cast<char>('g' + random.draw_index(20)),
                         static_cast<char>('g' + random.draw_index(20)));
  }
}

std::string draw_quoted(SeededRandom& layout, SeededRandom& random) {
  const auto suffix =
      layout.draw_element<std::string>({"", "", "", R"( \"x\" \\)", R"(\u003c\n)", std::string(150, 'w'), " {a=1, b}"});
  return '"' + draw_word(layout.draw_index(6), random) + suffix + '"';
}

// Keys repeat only in some layouts.
std::string make_key(SeededRandom& layout, size_t index) {
  return layout.draw_element<std::string>({"k", "user.id", "user_id", "Status", "@t-"}) +
         static_cast<char>('g' + (layout.draw_bool(0.05) ? 0 : index));
}

std::string draw_object(SeededRandom& layout, SeededRandom& random, int depth) {
  const auto space = layout.draw_element<std::string>({"", "", " ", "\t "});
  std::string text = "{";
  for (size_t index = 0, count = layout.draw_integer(1, 9); index < count; ++index) {
    const std::string key = make_key(layout, index);
    const size_t kind = layout.draw_index(depth < 2 ? 8 : 7);
    const std::string value = kind < 3   ? draw_quoted(layout, random)
                              : kind < 6 ? draw_number(layout.draw_index(5), random)
                              : kind < 7
                                  ? random.draw_element<std::string>({"true", "null", "{}", "{ }", "[]", "12", "\"12\"",
                                                                      R"([1, {"a": "]"}])", R"({"in":1})"})
                                  : draw_object(layout, random, depth + 1);
    if (layout.draw_bool(0.2) && random.draw_bool(0.5) && index > 0) continue;
    text += fmt::format("{}{}\"{}\":{}{}", index > 0 ? "," : "", space, key, space, value);
  }
  return text + space + "}";
}

constexpr std::string_view kStringPattern = R"re("((?:[^"\\\x00-\x1f]|\\["\\/bfnrtu])*)")re";

RE2 compile_pattern(const std::string& pattern) { return {pattern, RE2::Latin1}; }

// Appends the members of the value at the start of `text`, unless `members` is null.
bool parse_value(re2::StringPiece& text, const std::string& path, std::vector<OwnedField>* members) {
  static const RE2 kString = compile_pattern(std::string(kStringPattern));
  static const RE2 kScalar =
      compile_pattern(R"(true|false|null|-?\d+(?:\.\d+)?(?:[eE][-+]?\d+)?|\{[ \t\r\n]*\}|\[[ \t\r\n]*\])");
  const auto skip_space = [&] {
    while (!text.empty() && std::string_view(" \t\r\n").find(text[0]) != std::string_view::npos) text.remove_prefix(1);
  };
  const auto consume_token = [&](const char* token) {
    skip_space();
    if (!text.starts_with(token)) return false;
    text.remove_prefix(1);
    return true;
  };
  skip_space();
  const char* const start = text.data();
  OwnedField member{path.substr(0, path.size() - 1)};
  if (!RE2::Consume(&text, kString, &member.value)) {
    if (!RE2::Consume(&text, kScalar)) {
      const bool is_object = consume_token("{");
      if (!is_object && !consume_token("[")) return false;
      do {
        std::string key;
        skip_space();
        if (is_object && (!RE2::Consume(&text, kString, &key) || !consume_token(":"))) return false;
        if (!parse_value(text, path + key + kPathSeparator, is_object ? members : nullptr)) return false;
      } while (consume_token(","));
      if (is_object) return consume_token("}");
      if (!consume_token("]")) return false;
    }
    member.value.assign(start, text.data());
    member.type = FieldType::kJson;
  }
  if (members != nullptr) members->push_back(member);
  return true;
}

bool is_blank(re2::StringPiece text) {
  return std::string_view(text).find_first_not_of(" \t\r\n") == std::string_view::npos;
}

}  // namespace

std::string draw_json_message(uint64_t layout_seed, SeededRandom& random) {
  SeededRandom layout(layout_seed);
  const std::string object = draw_object(layout, random, 0);
  return layout.draw_bool(0.2) && object.size() < 500 ? object + "\n" : object;
}

std::string draw_logfmt_message(uint64_t layout_seed, SeededRandom& random) {
  SeededRandom layout(layout_seed);
  std::string text;
  for (size_t index = 0, count = layout.draw_integer(1, 12); index < count; ++index) {
    text += (index == 0 ? "" : layout.draw_bool(0.1) ? "  " : " ");
    text += make_key(layout, index) + "=";
    const size_t kind = layout.draw_index(3);
    text += kind == 0   ? draw_quoted(layout, random)
            : kind == 1 ? draw_word(layout.draw_index(6), random)
                        : draw_number(layout.draw_index(5), random);
  }
  return text;
}

std::vector<OwnedField> parse_json_members(std::string_view message) {
  re2::StringPiece text(message);
  std::vector<OwnedField> members;
  if (!message.starts_with('{') || !parse_value(text, "", &members) || !is_blank(text)) return {};
  return members;
}

std::vector<OwnedField> parse_logfmt_members(std::string_view message) {
  static const RE2 kPair = compile_pattern(
      fmt::format(R"(([A-Za-z_@][A-Za-z0-9_@./-]*)=(?:{}|([^\x00- "=]*))(?:[ \t\r\n]*$| +))", kStringPattern));
  re2::StringPiece text(message);
  std::vector<OwnedField> members;
  while (!text.empty()) {
    std::string key;
    re2::StringPiece quoted;
    std::string unquoted;
    if (!RE2::Consume(&text, kPair, &key, &quoted, &unquoted)) return {};
    members.push_back(quoted.data() != nullptr ? OwnedField{key, std::string(quoted)}
                                               : OwnedField{key, unquoted, FieldType::kJson});
  }
  return members;
}

}  // namespace wintrail::part_model
