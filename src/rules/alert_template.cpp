#include "rules/alert_template.h"

#include <absl/cleanup/cleanup.h>
#include <absl/strings/numbers.h>

#include <cmath>

#include "common/result.h"
#include "common/units.h"
#include "common/utf8.h"
#include "http/url.h"
#include "query/template/template_syntax.h"
#include "query/work_guard.h"

namespace wintrail {
namespace {

using Call = TemplateCall;
using Value = TemplateValue;

constexpr std::string_view kPrologue =
    "{{$labels := .Labels}}{{$externalLabels := .ExternalLabels}}{{$externalURL := .ExternalURL}}{{$value := .Value}}";
// An alert is copied to two nodes and sent at each evaluation.
constexpr size_t kMaxTextBytes = size_t{64} << 10;

// Each expansion converts a query's result anew.
constexpr size_t kMaxQuerySeriesCount = 1000;

// A map that holds another twice is twice its size when printed. Counting each one in full also bounds their depth.
constexpr size_t kMaxContainerBytes = size_t{64} << 20;

// Of the expansion that runs on this thread.
thread_local const AlertTemplateData* current_data = nullptr;
thread_local size_t current_container_bytes = 0;

// A variable may hold a new list or map until the expansion ends.
Value charge_container(Value container) {
  const size_t byte_count = estimate_value_bytes(container);
  current_container_bytes += byte_count;
  if (current_container_bytes > kMaxContainerBytes) {
    throw_failure(ErrorCode::kLimitExceeded, "the template's lists and maps exceed the limit of {} MiB",
                  kMaxContainerBytes >> 20);
  }
  WorkGuard::count_work(byte_count);
  return container;
}

Value convert_labels(const LabelSet& labels) {
  return make_template_map({.members = {labels.begin(), labels.end()}, .default_value = std::string()});
}

Value call_common_function(const Call& call, std::string_view name, std::vector<Value> arguments) {
  return get_template_function(name).evaluate({arguments, call.line});
}

double get_number(const Call& call) {
  const Value& value = call.arguments[0];
  if (std::holds_alternative<double>(value) || std::holds_alternative<int64_t>(value)) return convert_to_float(value);
  double number = 0;
  if (absl::SimpleAtod(call.get_text(0), &number)) return number;
  throw_failure(ErrorCode::kBadRequest, "\"{}\" is not a number", call.get_text(0));
}

// Go's %.4g.
std::string format_four_digits(double number) {
  return std::isfinite(number) ? fmt::format("{:.4g}", number) : format_shortest_float(number);
}

// Divides by `base` while the magnitude reaches it, or multiplies while it is below 1.
std::string format_with_prefix(double number, double base, bool has_fractions) {
  const bool is_small = has_fractions && std::abs(number) < 1;
  const std::string_view prefixes = is_small ? "munpfazy" : "kMGTPEZY";
  size_t step_count = 0;
  for (; std::isfinite(number) && number != 0 && step_count < prefixes.size(); ++step_count) {
    if (is_small ? std::abs(number) >= 1 : std::abs(number) < base) break;
    number = is_small ? number * base : number / base;
  }
  std::string text = format_four_digits(number);
  if (step_count > 0) text.append(1, prefixes[step_count - 1]).append(has_fractions ? "" : "i");
  return text;
}

Value humanize_duration(const Call& call) {
  const double seconds = get_number(call);
  if (!std::isfinite(seconds)) return format_four_digits(seconds);
  if (std::abs(seconds) < 60) return format_with_prefix(seconds, 1000, /*has_fractions=*/true) + "s";
  const auto total = static_cast<int64_t>(std::min(std::abs(seconds), 9e18));
  std::string text = seconds < 0 ? "-" : "";
  if (total >= 86400) text += fmt::format("{}d ", total / 86400);
  if (total >= 3600) text += fmt::format("{}h ", total / 3600 % 24);
  return text + fmt::format("{}m {}s", total / 60 % 60, total % 60);
}

// Prometheus's times have millisecond precision.
Value convert_to_time(const Call& call) {
  const double seconds = get_number(call);
  if (!std::isfinite(seconds) || std::abs(seconds) > 9.2e9) {
    throw_failure(ErrorCode::kBadRequest, "{} is not a Unix time", seconds);
  }
  return TemplateTime{absl::FromUnixMillis(static_cast<int64_t>(seconds * 1e9) / 1'000'000)};
}

Value humanize_timestamp(const Call& call) {
  return std::isfinite(get_number(call)) ? convert_to_text(convert_to_time(call))
                                         : format_four_digits(get_number(call));
}

Value parse_seconds(const Call& call) {
  const std::string_view text = call.get_text(0);
  const bool is_negative = text.starts_with('-');
  return (is_negative ? -1 : 1) * convert_to_seconds(parse_duration(text.substr(is_negative ? 1 : 0)));
}

Value replace_matches(const Call& call, std::string expression, std::string replacement, std::string text) {
  return call_common_function(call, "regexReplaceAll",
                              {std::move(expression), std::move(text), std::move(replacement)});
}

Value strip_port(const Call& call) {
  return replace_matches(call, R"(^(?:\[([^\]]*)\]|([^:]*)):[^:]*$)", "${1}${2}", call.get_text(0));
}

// An IP address stays whole.
Value strip_domain(const Call& call) {
  return replace_matches(call, R"(^(\d+\.\d+\.\d+\.\d+)(:[^:]*)?$|^([^.:]*)\.[^:]*(:[^:]*)?$)", "${1}${2}${3}${4}",
                         call.get_text(0));
}

Value make_arguments_map(const Call& call) {
  TemplateMap map;
  for (Value& value : call.arguments) map.members.emplace(fmt::format("arg{}", map.members.size()), std::move(value));
  return charge_container(make_template_map(std::move(map)));
}

// Relative to the external URL, like Prometheus's.
Value make_search_link(const Call& call) { return "/ui/?" + format_query_string({{"query", call.get_text(0)}}); }

Value get_query_result(const Call& call) {
  TemplateQueries* const queries = current_data->queries;
  if (queries == nullptr) throw_failure(ErrorCode::kUnsupported, "no query can run here");
  const auto result = queries->results.find(call.get_text(0));
  if (result == queries->results.end()) {
    if (queries->results.size() + queries->missing_queries.size() < TemplateQueries::kMaxCount)
      queries->missing_queries.insert(call.get_text(0));
    throw_failure(ErrorCode::kLimitExceeded, "the rule's templates run more than {} queries",
                  TemplateQueries::kMaxCount);
  }
  if (result->second->size() > kMaxQuerySeriesCount) {
    throw_failure(ErrorCode::kLimitExceeded, "a template's query returned more than {} series", kMaxQuerySeriesCount);
  }
  std::vector<Value> samples;
  for (const auto& [labels, value] : *result->second) {
    samples.emplace_back(make_template_map({.members = {{"Labels", convert_labels(labels)}, {"Value", value}}}));
  }
  return charge_container(make_template_list(std::move(samples)));
}

Value get_sample_label(const Value& sample, const std::string& name) {
  return get_element(get_element(sample, "Labels"), name);
}

Value sort_by_label(const Call& call) {
  const auto* list = std::get_if<TemplateListPointer>(&call.arguments[1]);
  if (list == nullptr)
    throw_failure(ErrorCode::kBadRequest, "expected a query's result, found {}", get_type_name(call.arguments[1]));
  std::multimap<std::string, Value> samples;
  for (const Value& sample : (*list)->elements)
    samples.emplace(convert_to_text(get_sample_label(sample, call.get_text(0))), sample);
  std::vector<Value> sorted;
  for (auto& [label, sample] : samples) sorted.push_back(std::move(sample));
  return charge_container(make_template_list(std::move(sorted)));
}

// `query` is first, so that labels can do without it.
constexpr TemplateFunction kFunctions[] = {
    {"query", 1, 1, get_query_result},
    {"first", 1, 1, [](const Call& call) { return get_element(call.arguments[0], int64_t{0}); }},
    {"value", 1, 1, [](const Call& call) { return get_element(call.arguments[0], "Value"); }},
    {"label", 2, 2, [](const Call& call) { return get_sample_label(call.arguments[1], call.get_text(0)); }},
    {"sortByLabel", 2, 2, sort_by_label},
    {"humanize", 1, 1, [](const Call& call) -> Value { return format_with_prefix(get_number(call), 1000, true); }},
    {"humanize1024", 1, 1, [](const Call& call) -> Value { return format_with_prefix(get_number(call), 1024, false); }},
    {"humanizePercentage", 1, 1,
     [](const Call& call) -> Value { return format_four_digits(100 * get_number(call)) + "%"; }},
    {"humanizeDuration", 1, 1, humanize_duration},
    {"humanizeTimestamp", 1, 1, humanize_timestamp},
    {"toTime", 1, 1, convert_to_time},
    {"parseDuration", 1, 1, parse_seconds},
    {"now", 0, 0, [](const Call&) -> Value { return convert_to_seconds(Duration(current_data->time_ns)); }},
    {"toUpper", 1, 1, [](const Call& call) { return get_template_function("upper").evaluate(call); }},
    {"toLower", 1, 1, [](const Call& call) { return get_template_function("lower").evaluate(call); }},
    {"urlQueryEscape", 1, 1, [](const Call& call) { return get_template_function("urlquery").evaluate(call); }},
    {"match", 2, 2,
     [](const Call& call) -> Value { return is_true_value(get_template_function("count").evaluate(call)); }},
    {"reReplaceAll", 3, 3,
     [](const Call& call) { return replace_matches(call, call.get_text(0), call.get_text(1), call.get_text(2)); }},
    {"stripPort", 1, 1, strip_port},
    {"stripDomain", 1, 1, strip_domain},
    {"safeHtml", 1, 1, [](const Call& call) -> Value { return call.get_text(0); }},
    {"args", 0, TemplateFunction::kUnlimited, make_arguments_map},
    {"graphLink", 1, 1, make_search_link},
    {"tableLink", 1, 1, make_search_link},
    {"externalURL", 0, 0, [](const Call&) -> Value { return std::string(current_data->external_url); }},
    {"pathPrefix", 0, 0, [](const Call&) -> Value { return parse_base_url(current_data->external_url).path_prefix; }},
};

}  // namespace

AlertTemplate::AlertTemplate(std::string_view source, bool is_label) {
  if (source.find("{{") == std::string_view::npos) {
    constant_text_ = source;
    return;
  }
  syntax_ = std::make_shared<const TemplateSyntax>(parse_template(
      std::string(kPrologue).append(source), /*has_root_value=*/true, std::span(kFunctions).subspan(is_label ? 1 : 0)));
}

std::string AlertTemplate::expand_text(const AlertTemplateData& data) const {
  if (!syntax_) return constant_text_;
  // The limits of line_format for one line.
  QueryMemory memory(QueryOptions(), std::make_shared<std::atomic<uint64_t>>(0));
  const WorkGuard guard(memory, kNeverCancelled);
  LogLine line;
  line.load_row({.timestamp_ns = data.time_ns}, logql::Dialect::kLoki);
  current_data = &data;
  current_container_bytes = 0;
  const absl::Cleanup clear_data = [] { current_data = nullptr; };
  const Value root = make_template_map({.members = {{"Labels", convert_labels(data.labels)},
                                                    {"ExternalLabels", convert_labels(data.external_labels)},
                                                    {"ExternalURL", std::string(data.external_url)},
                                                    {"Value", data.value}}});
  const Result<std::string> result = capture_failure([&] { return expand_template(*syntax_, line, root); });
  const std::string text = result ? *result : fmt::format("<error expanding template: {}>", result.get_error().message);
  return repair_utf8(std::string_view(text).substr(0, kMaxTextBytes));
}

}  // namespace wintrail
