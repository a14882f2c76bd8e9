#include "query/template/version_1_functions.h"

#include <absl/strings/ascii.h>

#include <algorithm>

#include "query/template/template_lexer.h"

namespace wintrail {
namespace {

constexpr std::string_view kIdentifiers[] = {
    "if",         "else",       "end",        "__line__",  "__timestamp__", "upper", "ToUpper",
    "lower",      "ToLower",    "trim",       "TrimSpace", "replace",       "trunc", "alignLeft",
    "alignRight", "trimPrefix", "trimSuffix", "default",   "and",           "or",    "not",
    "eq",         "ne",         "contains",   "hasPrefix", "hasSuffix"};

TemplateValue convert_to_upper(const TemplateCall& call) { return absl::AsciiStrToUpper(call.get_text(0)); }
TemplateValue convert_to_lower(const TemplateCall& call) { return absl::AsciiStrToLower(call.get_text(0)); }
TemplateValue trim_spaces(const TemplateCall& call) {
  return std::string(absl::StripAsciiWhitespace(call.get_text(0)));
}

TemplateValue replace_text(const TemplateCall& call) {
  return call.get_text(0).empty() ? call.get_text(2) : get_template_function("replace").evaluate(call);
}

constexpr TemplateFunction kChangedFunctions[] = {
    {"upper", 1, 1, convert_to_upper},   {"ToUpper", 1, 1, convert_to_upper}, {"lower", 1, 1, convert_to_lower},
    {"ToLower", 1, 1, convert_to_lower}, {"trim", 1, 1, trim_spaces},         {"TrimSpace", 1, 1, trim_spaces},
    {"replace", 3, 3, replace_text}};

}  // namespace

bool is_version_1_template(std::string_view source) {
  return std::ranges::all_of(split_template(source), [](const TemplateToken& token) {
    using Kind = TemplateToken::Kind;
    if (token.kind == Kind::kIdentifier) return std::ranges::count(kIdentifiers, token.text) > 0;
    return token.kind != Kind::kVariable && (token.kind != Kind::kMember || token.text != ".");
  });
}

const TemplateFunction& get_version_1_function(std::string_view name) {
  const auto* function = std::ranges::find(kChangedFunctions, name, &TemplateFunction::name);
  return function == std::end(kChangedFunctions) ? get_template_function(name) : *function;
}

}  // namespace wintrail
