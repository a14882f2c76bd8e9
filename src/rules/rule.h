// An alerting or recording rule. LogQL cannot read recorded series, so the rules of a group are independent, and each
// is scheduled by itself with a copy of its group's settings.
#pragma once

#include <map>
#include <memory>
#include <optional>
#include <string>
#include <vector>

#include "common/time.h"

namespace wintrail {

using LabelSet = std::map<std::string, std::string>;
// A query's result at one time.
using InstantVector = std::vector<std::pair<LabelSet, double>>;

inline constexpr Duration kDefaultRuleInterval = 1min;
// Lines reach the log up to 2.5 s late when a machine fails, and a window without them could resolve an alert.
inline constexpr Duration kDefaultQueryOffset = 5s;

// This and the following struct are part of the wire format.
struct RuleGroupSettings {
  std::string tenant;  // Empty for the default tenant.
  std::string file;    // Loki's namespace.
  std::string name;
  Duration interval = kDefaultRuleInterval;
  Duration query_offset = kDefaultQueryOffset;
  uint64_t limit = 0;  // Of a rule's alerts or series; 0 for none.
  LabelSet labels;
};

struct RuleDefinition {
  RuleGroupSettings group;
  uint32_t index = 0;  // In its group.
  bool is_recording = false;
  std::string name;
  std::string query;
  Duration hold_duration{};  // `for`
  Duration keep_firing_duration{};
  LabelSet labels;
  LabelSet annotations;
};

class AlertTemplate;
using AlertTemplates = std::map<std::string, std::shared_ptr<const AlertTemplate>>;

// A key and a version under which nodes may hold a rule's state from before an edit.
struct FormerRule {
  uint64_t key = 0;
  uint64_t version = 0;
};

// Immutable, so threads may share one.
struct Rule {
  RuleDefinition definition;
  // Identifies the rule across nodes and edits. As in Prometheus, another name or other labels make another rule.
  uint64_t key = 0;
  // Common to the rules of a group that have the same name and labels. The key of a rule that has no such sibling.
  uint64_t name_key = 0;
  // The keys that this rule had before it had siblings, and in release 0.4.0, which numbered siblings in file order.
  std::vector<FormerRule> former_rules;
  // Changes with any edit of the rule, but not with its index.
  uint64_t version = 0;
  // Evaluation times are this much past a multiple of the interval. The rules of a group have the same.
  Duration phase{};
  // Those of the group and of the rule. Only an alerting rule has the templates.
  LabelSet labels;
  AlertTemplates label_templates;
  AlertTemplates annotation_templates;

  // Returns the last evaluation time that is not after `time_ns`, which must be positive.
  int64_t get_evaluation_time_ns(int64_t time_ns) const {
    return time_ns - ((time_ns - phase.count()) % definition.group.interval.count());
  }
};

using RulePointer = std::shared_ptr<const Rule>;

// A file that a node has refused. Part of the wire format.
struct RuleFileError {
  std::string tenant;
  std::string message;  // "PATH:LINE: cause"
};

struct RuleSet {
  std::vector<RulePointer> rules;
  std::vector<RuleFileError> errors;
};

}  // namespace wintrail
