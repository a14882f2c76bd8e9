#include "rules/rule_file.h"

#include <absl/strings/ascii.h>
#include <absl/strings/numbers.h>

#include <set>

#include "common/checksum.h"
#include "common/encoding.h"
#include "common/units.h"
#include "query/metric/metric_plan.h"
#include "rules/alert_template.h"
#include "rules/yaml_tree.h"

namespace wintrail {
namespace {

using Kind = YamlNode::Kind;
using Member = YamlNode::Member;

constexpr Duration kMinInterval = 1s;
constexpr Duration kMaxDuration = 365 * 24h;
// Aliases and group labels repeat text, so this bounds what the file's size does not.
constexpr size_t kMaxExpandedBytes = size_t{64} << 20;

void expect_kind(const YamlNode& node, size_t line, Kind kind, std::string_view subject) {
  if (node.kind == kind || node.kind == Kind::kNull) return;
  const std::string_view expected = kind == Kind::kScalar ? "text" : kind == Kind::kSequence ? "a list" : "a mapping";
  throw_at_yaml_line(line, fmt::format("{} must be {}", subject, expected));
}

const YamlNode& get_value(const Member& member, Kind kind) {
  expect_kind(*member.value, member.line, kind, fmt::format("\"{}\"", member.key));
  return *member.value;
}

[[noreturn]] void throw_unknown_key(const Member& member, std::string_view expected_keys) {
  throw_at_yaml_line(member.line, fmt::format("unknown key \"{}\"; expected {}", member.key, expected_keys));
}

// Runs `function`, and reports its Failure at the line of `member`.
template <class Function>
auto run_at_member(const Member& member, Function function) {
  auto result = capture_failure(function);
  if (!result) throw_at_yaml_line(member.line, fmt::format("{}: {}", member.key, result.get_error().message));
  return *std::move(result);
}

std::optional<Duration> parse_duration_member(const Member& member) {
  const std::string& text = get_value(member, Kind::kScalar).text;
  if (text.empty()) return std::nullopt;
  const Duration duration = run_at_member(member, [&] { return parse_duration(text); });
  if (duration > kMaxDuration) {
    throw_at_yaml_line(member.line, fmt::format("{}: {} exceeds {}", member.key, text, format_duration(kMaxDuration)));
  }
  return duration;
}

bool is_valid_name(std::string_view name, bool allows_colon) {
  return !name.empty() && !absl::ascii_isdigit(name[0]) && std::ranges::all_of(name, [&](char character) {
    return absl::ascii_isalnum(character) || character == '_' || (allows_colon && character == ':');
  });
}

class RuleFileParser {
 public:
  RuleFileParser(const std::string& tenant, const std::string& file) : defaults_{tenant, file} {}

  std::vector<RulePointer> parse_text(std::string_view text) {
    for (const YamlPointer& document : parse_yaml(text)) {
      expect_kind(*document, document->line, Kind::kMapping, "a rule file");
      for (const Member& member : document->members) {
        if (member.key == "namespace") continue;  // For lokitool and cortextool.
        if (member.key != "groups") throw_unknown_key(member, "groups");
        for (const YamlPointer& group : get_value(member, Kind::kSequence).elements) parse_group(*group);
      }
    }
    return std::move(rules_);
  }

 private:
  void count_bytes(size_t line, size_t byte_count) {
    expanded_bytes_ += byte_count;
    if (expanded_bytes_ <= kMaxExpandedBytes) return;
    throw_at_yaml_line(line, fmt::format("the rules of this file take more than {} bytes", kMaxExpandedBytes));
  }

  LabelSet parse_labels(const Member& parent) {
    LabelSet labels;
    for (const Member& member : get_value(parent, Kind::kMapping).members) {
      if (!is_valid_label_name(member.key)) {
        throw_at_yaml_line(member.line, fmt::format("invalid name \"{}\" in {}", member.key, parent.key));
      }
      labels[member.key] = get_value(member, Kind::kScalar).text;
      count_bytes(member.line, sizeof(LabelSet::value_type) + member.key.size() + member.value->text.size());
    }
    return labels;
  }

  // `parent` may be null.
  static void add_templates(const Member* parent, AlertTemplates& templates) {
    if (parent == nullptr) return;
    for (const Member& member : parent->value->members) {
      templates[member.key] = run_at_member(
          member, [&] { return std::make_shared<const AlertTemplate>(member.value->text, parent->key == "labels"); });
    }
  }

  void parse_group(const YamlNode& node) {
    expect_kind(node, node.line, Kind::kMapping, "a group");
    RuleGroupSettings group = defaults_;
    const Member* labels = nullptr;
    const YamlNode* rules = nullptr;
    for (const Member& member : node.members) {
      if (member.key == "name") {
        group.name = get_value(member, Kind::kScalar).text;
      } else if (member.key == "interval") {
        if (const Duration interval = parse_duration_member(member).value_or(0s); interval > 0s)
          group.interval = interval;
        if (group.interval < kMinInterval) throw_at_yaml_line(member.line, "interval must be at least 1s");
      } else if (member.key == "query_offset") {
        group.query_offset = parse_duration_member(member).value_or(group.query_offset);
      } else if (member.key == "limit") {
        const std::string& text = get_value(member, Kind::kScalar).text;
        if (!text.empty() && !absl::SimpleAtoi(text, &group.limit)) {
          throw_at_yaml_line(member.line, fmt::format("limit: \"{}\" is not a count", text));
        }
      } else if (member.key == "labels") {
        group.labels = parse_labels(*(labels = &member));
      } else if (member.key == "rules") {
        rules = &get_value(member, Kind::kSequence);
      } else {
        throw_unknown_key(member, "name, interval, query_offset, limit, labels or rules");
      }
    }
    if (group.name.empty()) throw_at_yaml_line(node.line, "a group needs a name");
    count_bytes(node.line, group.name.size());
    if (!group_names_.insert(group.name).second) {
      throw_at_yaml_line(node.line, fmt::format("the group name \"{}\" is repeated in this file", group.name));
    }
    std::vector<Rule> group_rules;
    for (uint32_t index = 0; rules != nullptr && index < rules->elements.size(); ++index) {
      Rule& rule = group_rules.emplace_back(parse_rule(*rules->elements[index], group, labels));
      identify_rule(rule);
      rule.definition.index = index;
    }
    for (Rule& rule : group_rules) {
      if (identity_counts_[rule.name_key] > 1) distinguish_sibling(rule);
      rules_.push_back(std::make_shared<const Rule>(std::move(rule)));
    }
  }

  Rule parse_rule(const YamlNode& node, const RuleGroupSettings& group, const Member* group_labels) {
    expect_kind(node, node.line, Kind::kMapping, "a rule");
    Rule rule{.definition = {.group = group}};
    RuleDefinition& definition = rule.definition;
    const Member* labels = nullptr;
    const Member* annotations = nullptr;
    for (const Member& member : node.members) {
      if (member.key == "alert" || member.key == "record") {
        parse_rule_name(member, definition);
      } else if (member.key == "expr") {
        definition.query = get_value(member, Kind::kScalar).text;
        run_at_member(member, [&] { make_metric_plan({.query = definition.query, .dialect = logql::Dialect::kLoki}); });
      } else if (member.key == "for") {
        definition.hold_duration = parse_duration_member(member).value_or(0s);
      } else if (member.key == "keep_firing_for") {
        definition.keep_firing_duration = parse_duration_member(member).value_or(0s);
      } else if (member.key == "labels") {
        definition.labels = parse_labels(*(labels = &member));
      } else if (member.key == "annotations") {
        definition.annotations = parse_labels(*(annotations = &member));
      } else {
        throw_unknown_key(member, "alert, record, expr, for, keep_firing_for, labels or annotations");
      }
    }
    if (definition.name.empty()) throw_at_yaml_line(node.line, "a rule needs \"alert\" or \"record\"");
    if (definition.query.empty()) throw_at_yaml_line(node.line, "a rule needs \"expr\"");
    count_bytes(node.line, sizeof rule + encode_value(definition).size());
    rule.labels = definition.labels;
    rule.labels.insert(group.labels.begin(), group.labels.end());
    if (!definition.is_recording) {
      add_templates(group_labels, rule.label_templates);
      add_templates(labels, rule.label_templates);
      add_templates(annotations, rule.annotation_templates);
    } else if (definition.hold_duration > 0s || definition.keep_firing_duration > 0s ||
               !definition.annotations.empty()) {
      throw_at_yaml_line(node.line, "a recording rule takes no for, keep_firing_for or annotations");
    }
    return rule;
  }

  static void parse_rule_name(const Member& member, RuleDefinition& definition) {
    const std::string& name = get_value(member, Kind::kScalar).text;
    if (name.empty()) return;
    if (!definition.name.empty()) throw_at_yaml_line(member.line, R"(a rule takes only one of "alert" and "record")");
    definition.name = name;
    definition.is_recording = member.key == "record";
    if (definition.is_recording && !is_valid_name(name, /*allows_colon=*/true)) {
      throw_at_yaml_line(member.line, fmt::format("record: \"{}\" is not a valid metric name", name));
    }
  }

  void identify_rule(Rule& rule) {
    const RuleDefinition& definition = rule.definition;
    const RuleGroupSettings& group = definition.group;
    const std::string group_identity = encode_value(std::vector{group.tenant, group.file, group.name});
    const std::string identity = group_identity + encode_value(definition.is_recording) +
                                 encode_value(definition.name) + encode_value(rule.labels);
    rule.name_key = compute_checksum(identity + encode_value(uint32_t{0}));
    rule.key = compute_checksum(identity + encode_value(identity_counts_[rule.name_key]++));
    rule.version = compute_checksum(encode_value(definition));
    rule.phase = std::chrono::seconds(compute_checksum(group_identity) % (group.interval / 1s));
  }

  // A key that depended on the order of the rules would give one the alerts of another after an edit.
  void distinguish_sibling(Rule& rule) {
    const RuleDefinition& definition = rule.definition;
    rule.former_rules = {{rule.key, rule.version}};
    if (rule.key != rule.name_key) rule.former_rules.push_back({rule.name_key, rule.version});
    const std::string identity =
        encode_value(rule.name_key) + encode_value(definition.query) + encode_value(definition.hold_duration);
    rule.key = compute_checksum(identity + encode_value(identity_counts_[compute_checksum(identity)]++));
  }

  const RuleGroupSettings defaults_;
  std::set<std::string> group_names_;
  std::map<uint64_t, uint32_t> identity_counts_;
  size_t expanded_bytes_ = 0;
  std::vector<RulePointer> rules_;
};

void add_member(YamlNode& mapping, std::string key, YamlNode value) {
  mapping.kind = Kind::kMapping;
  mapping.members.push_back({.key = std::move(key), .value = std::make_shared<const YamlNode>(std::move(value))});
}

void add_text(YamlNode& mapping, std::string key, std::string text) {
  add_member(mapping, std::move(key), {.kind = Kind::kScalar, .text = std::move(text)});
}

void add_labels(YamlNode& mapping, std::string key, const LabelSet& labels) {
  YamlNode node;
  for (const auto& [name, value] : labels) add_text(node, name, value);
  if (!labels.empty()) add_member(mapping, std::move(key), std::move(node));
}

YamlNode make_group_node(std::span<const RuleDefinition> rules) {
  const RuleGroupSettings& group = rules.front().group;
  YamlNode node;
  add_text(node, "name", group.name);
  add_text(node, "interval", format_duration(group.interval));
  if (group.query_offset != kDefaultQueryOffset) add_text(node, "query_offset", format_duration(group.query_offset));
  if (group.limit > 0) add_text(node, "limit", std::to_string(group.limit));
  add_labels(node, "labels", group.labels);
  YamlNode list{.kind = Kind::kSequence};
  for (const RuleDefinition& rule : rules) {
    YamlNode element;
    add_text(element, rule.is_recording ? "record" : "alert", rule.name);
    add_text(element, "expr", rule.query);
    if (rule.hold_duration > 0s) add_text(element, "for", format_duration(rule.hold_duration));
    if (rule.keep_firing_duration > 0s)
      add_text(element, "keep_firing_for", format_duration(rule.keep_firing_duration));
    add_labels(element, "labels", rule.labels);
    add_labels(element, "annotations", rule.annotations);
    list.elements.push_back(std::make_shared<const YamlNode>(std::move(element)));
  }
  add_member(node, "rules", std::move(list));
  return node;
}

}  // namespace

bool is_valid_label_name(std::string_view name) {
  return is_valid_name(name, /*allows_colon=*/false) && name != "__name__";
}

std::vector<RulePointer> parse_rule_file(const std::string& tenant, const std::string& file, std::string_view text) {
  return RuleFileParser(tenant, file).parse_text(text);
}

std::string format_rule_namespaces(std::span<const RuleDefinition> rules) {
  std::map<std::string, YamlNode> files;
  while (!rules.empty()) {
    const RuleGroupSettings& group = rules.front().group;
    const auto end = std::ranges::find_if(rules, [&](const RuleDefinition& rule) {
      return rule.group.file != group.file || rule.group.name != group.name;
    });
    YamlNode& groups = files.try_emplace(group.file, YamlNode{.kind = Kind::kSequence}).first->second;
    groups.elements.push_back(std::make_shared<const YamlNode>(make_group_node({rules.begin(), end})));
    rules = {end, rules.end()};
  }
  YamlNode root{.kind = Kind::kMapping};
  for (auto& [file, groups] : files) add_member(root, file, std::move(groups));
  return format_yaml(root);
}

std::string format_rule_group(std::span<const RuleDefinition> rules) { return format_yaml(make_group_node(rules)); }

}  // namespace wintrail
