#include "common/result.h"
#include "rules/rule_file.h"
#include "rules/rule_state.h"

using namespace wintrail;

extern "C" int LLVMFuzzerTestOneInput(const uint8_t* data, size_t size) {
  const auto rules =
      capture_failure([&] { return parse_rule_file("", "groups", {reinterpret_cast<const char*>(data), size}); });
  if (!rules) return 0;
  for (const RulePointer& rule : *rules) {
    RuleState state;
    std::ignore = advance_alerts(*rule, {.external_url = "http://host"}, 1, {{{{"pod", "a.b:1"}}, 1.5}}, state);
    const std::string text = format_rule_namespaces({&rule->definition, 1});
    WINTRAIL_CHECK(parse_rule_file("", "groups", text).at(0)->version == rule->version, "{} does not parse back", text);
  }
  return 0;
}
