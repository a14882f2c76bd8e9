// The YAML format of Loki's and Prometheus's rule files.
#pragma once

#include <span>
#include <string_view>

#include "rules/rule.h"

namespace wintrail {

inline constexpr size_t kMaxRuleFileBytes = size_t{16} << 20;

bool is_valid_label_name(std::string_view name);

// Checks the queries and templates too. Throws Failure(kBadRequest) with a message that starts with "LINE: ".
std::vector<RulePointer> parse_rule_file(const std::string& tenant, const std::string& file, std::string_view text);

// These return the bodies of Loki's ruler API. `rules` is sorted by file, group and index.
std::string format_rule_namespaces(std::span<const RuleDefinition> rules);
// `rules` is one group, and not empty.
std::string format_rule_group(std::span<const RuleDefinition> rules);

}  // namespace wintrail
