#include "cli/rule_actions.h"

#include <fmt/ranges.h>

#include <boost/json/parse.hpp>

#include "cli/terminal.h"
#include "server/rule_directory.h"

namespace wintrail {
namespace {

namespace json = boost::json;

RuleDirectoryContents load_path(const std::string& path) {
  std::error_code error;
  Result<RuleDirectoryContents> contents = capture_failure([&] {
    if (std::filesystem::is_directory(path, error)) return load_rule_directory(path);
    return RuleDirectoryContents{.rule_set = {load_rule_file("", path)}, .file_count = 1};
  });
  if (!contents) return {.rule_set = {.errors = {{"", contents.get_error().message}}}};
  if (contents->file_count == 0 && contents->rule_set.errors.empty()) {
    contents->rule_set.errors.push_back({"", fmt::format("{}: no file matches TENANT/*.yaml", path)});
  }
  return *std::move(contents);
}

std::string get_text(const json::value& object, std::string_view key) {
  return std::string(object.at(key).as_string());
}

TableCell make_state_cell(const json::value& rule) {
  if (get_text(rule, "type") == "recording") return {"recording"};
  const std::string state = get_text(rule, "state");
  return {state, state == "firing" ? Style::kRed : state == "pending" ? Style::kYellow : Style::kPlain};
}

TableRow make_alert_row(const json::value& alert) {
  std::vector<std::string> labels;
  for (const auto& [name, value] : alert.at("labels").as_object()) {
    if (name != "alertname")
      labels.push_back(fmt::format("{}={}", std::string_view(name), std::string_view(value.as_string())));
  }
  const json::value* summary = alert.at("annotations").as_object().if_contains("summary");
  const std::string state = get_text(alert, "state");
  return {{get_text(alert.at("labels"), "alertname")},
          {state, state == "firing" ? Style::kRed : Style::kYellow},
          {get_text(alert, "activeAt").substr(0, std::string_view("2027-01-01T00:00:00").size()) + "Z"},
          {fmt::format("{:.6g}", std::strtod(get_text(alert, "value").c_str(), nullptr))},
          {fmt::to_string(fmt::join(labels, " "))},
          {summary != nullptr ? std::string(summary->as_string()) : ""}};
}

}  // namespace

ExitCode run_check_rules(const std::vector<std::string>& paths) {
  bool is_valid = true;
  for (const std::string& path : paths) {
    const RuleDirectoryContents contents = load_path(path);
    for (const std::string& warning : contents.warnings) print_diagnostic("warning: " + warning);
    for (const RuleFileError& error : contents.rule_set.errors) print_diagnostic(error.message);
    is_valid &= contents.rule_set.errors.empty();
    if (!contents.rule_set.errors.empty()) continue;
    const auto recording_count = std::ranges::count_if(
        contents.rule_set.rules, [](const RulePointer& rule) { return rule->definition.is_recording; });
    write_output(fmt::format("{}: {} alerting and {} recording rules are valid\n", escape_control_characters(path),
                             std::ssize(contents.rule_set.rules) - recording_count, recording_count));
  }
  return is_valid ? ExitCode::kSuccess : ExitCode::kUsage;
}

ExitCode run_list_rules(const ConnectionOptions& connection, bool prints_json) {
  EventLoop loop;
  ApiClient client(loop, connection);
  const std::string body =
      loop.run_task(client.send_request({.method = "GET", .path = "/prometheus/api/v1/rules"}, {}));
  if (prints_json) {
    write_output(body);
    return ExitCode::kSuccess;
  }
  const json::value response = json::parse(body);
  std::vector<TableRow> rules = {
      {{"FILE"}, {"GROUP"}, {"RULE"}, {"STATE"}, {"HEALTH"}, {"NODE"}, {"HOLDERS"}, {"ERROR"}}};
  std::vector<TableRow> alerts = {{{"ALERT"}, {"STATE"}, {"SINCE"}, {"VALUE"}, {"LABELS"}, {"SUMMARY"}}};
  for (const json::value& group : response.at("data").at("groups").as_array()) {
    for (const json::value& rule : group.at("rules").as_array()) {
      const std::string health = get_text(rule, "health");
      rules.push_back({{get_text(group, "file")},
                       {get_text(group, "name")},
                       {get_text(rule, "name")},
                       make_state_cell(rule),
                       {health, health == "err" ? Style::kRed : Style::kPlain},
                       {get_text(rule, "evaluatedBy")},
                       {fmt::format("{}{}", rule.at("holders").as_array().size(),
                                    rule.at("holdersDiffer").as_bool() ? " (files differ)" : "")},
                       {get_text(rule, "lastError")}});
      if (const json::value* rule_alerts = rule.as_object().if_contains("alerts")) {
        std::ranges::transform(rule_alerts->as_array(), std::back_inserter(alerts), make_alert_row);
      }
    }
  }
  const TextStyler styler(ColorMode::kAuto);
  write_output(format_table(styler, rules) + (alerts.size() > 1 ? "\n" + format_table(styler, alerts) : ""));
  if (const json::value* warnings = response.as_object().if_contains("warnings")) {
    for (const json::value& warning : warnings->as_array())
      print_diagnostic("warning: " + std::string(warning.as_string()));
  }
  return ExitCode::kSuccess;
}

}  // namespace wintrail
