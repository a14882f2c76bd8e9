// Names, values, series and line counts come from the engine's label counts. Byte counts and detected fields are
// estimates from a sample of the newest lines, as Loki's own are estimates.

#include <boost/json/parse.hpp>
#include <boost/json/serialize.hpp>
#include <map>
#include <set>

#include "common/units.h"
#include "query/logql/literals.h"
#include "query/logql/parser.h"
#include "query/pipeline/log_line.h"
#include "query/series_key.h"
#include "server/label_queries.h"
#include "server/loki_query_endpoints.h"
#include "server/query_parameters.h"
#include "server/result_json.h"

namespace wintrail {
namespace {

namespace json = boost::json;

constexpr uint32_t kMaxValueCount = 50'000;
constexpr uint32_t kDefaultFieldLimit = 1000;
constexpr uint32_t kDefaultVolumeLimit = 100;
constexpr uint32_t kFieldSampleSize = 500;
constexpr uint32_t kLengthSampleSize = 100;
constexpr size_t kMaxSelectorCount = 32;

HttpResponse make_data_response(json::value data, const LabelCountResult& result) {
  json::object body{{"status", "success"}, {"data", std::move(data)}};
  if (result.is_truncated)
    body["warnings"] = json::array{"the list may be incomplete; narrow the selector or time range"};
  return make_loki_response(json::serialize(body), result.coverage);
}

json::array convert_keys_to_json(const std::vector<LabelCount>& counts) {
  std::set<std::string_view> keys;
  for (const LabelCount& count : counts) keys.insert(count.key);
  return json::array(keys.begin(), keys.end());
}

Task<LabelCountResult> count_streams(QueryGateway& gateway, const QueryParameters& parameters, std::string query) {
  return gateway.count_labels({.query = std::move(query),
                               .time_range = parameters.get_time_range(),
                               .labels = {.mode = LabelSelection::Mode::kStream, .uses_service_alias = true}},
                              parameters.get_read_options());
}

Task<LogResult> sample_lines(QueryGateway& gateway, const QueryParameters& parameters, std::string_view stages,
                             uint32_t limit) {
  // The line break ends a trailing comment.
  return gateway.query_logs({.query = fmt::format("{}\n{}", parameters.get_optional_query(), stages),
                             .time_range = parameters.get_time_range(),
                             .limit = limit,
                             .format = LineFormat::kLokiCategorized},
                            parameters.get_read_options());
}

Task<double> estimate_line_bytes(QueryGateway& gateway, const QueryParameters& parameters) {
  const LogResult sample = co_await sample_lines(gateway, parameters, "", kLengthSampleSize);
  double byte_count = 0;
  for (const ResultLine& line : sample.lines) byte_count += json::parse(line.text.get_view()).at(1).as_string().size();
  co_return sample.lines.empty() ? 0 : byte_count / sample.lines.size();
}

Task<HttpResponse> serve_labels(QueryGateway& gateway, HttpRequest request) {
  const QueryParameters parameters(request, gateway);
  LabelCountResult result = co_await list_label_names(gateway, parameters);
  if (std::ranges::count(result.counts, kServiceLabel, &LabelCount::key) > 0) {
    result.counts.push_back({std::string(kServiceAliasLabel)});
  }
  co_return make_data_response(convert_keys_to_json(result.counts), result);
}

Task<HttpResponse> serve_label_values(QueryGateway& gateway, HttpRequest request) {
  const QueryParameters parameters(request, gateway);
  const LabelCountResult result =
      co_await count_label_values(gateway, parameters, parameters.get_path_label_name(), kMaxValueCount);
  co_return make_data_response(convert_keys_to_json(result.counts), result);
}

Task<HttpResponse> serve_series(QueryGateway& gateway, HttpRequest request) {
  const QueryParameters parameters(request, gateway);
  std::set<std::string> selectors;
  for (const auto& [name, value] : request.parameters) {
    if ((name == "match[]" || name == "match") && !value.empty()) selectors.insert(value);
  }
  if (selectors.empty()) selectors.insert("{}");
  if (selectors.size() > kMaxSelectorCount) {
    throw_failure(ErrorCode::kLimitExceeded, "the request has more than {} match[] selectors", kMaxSelectorCount);
  }
  std::vector<LabelCount> streams;
  Coverage coverage;
  for (const std::string& selector : selectors) {
    LabelCountResult result = co_await count_streams(gateway, parameters, selector);
    std::ranges::move(result.counts, std::back_inserter(streams));
    // The earliest position of a shard is the one that every selector reflects.
    coverage.positions.merge(result.coverage.positions);
    std::ranges::copy(result.coverage.missing_shards, std::back_inserter(coverage.missing_shards));
  }
  const size_t work_bytes = 500 * streams.size();
  co_return co_await run_sized_work(gateway.get_runtime(), work_bytes, [streams = std::move(streams), coverage] {
    std::set<std::string_view> keys;
    for (const LabelCount& stream : streams) keys.insert(stream.key);
    std::string body = R"({"status":"success","data":[)";
    for (const std::string_view key : keys) {
      append_labels_json(body, key);
      body.push_back(',');
    }
    close_json_list(body, ']');
    return make_loki_response(body + '}', coverage);
  });
}

Task<HttpResponse> serve_index_stats(QueryGateway& gateway, HttpRequest request) {
  const QueryParameters parameters(request, gateway);
  const LabelCountResult streams = co_await count_streams(gateway, parameters, parameters.get_query());
  uint64_t line_count = 0;
  for (const LabelCount& stream : streams.counts) line_count += stream.line_count;
  const double line_bytes = co_await estimate_line_bytes(gateway, parameters);
  const json::object body{{"streams", streams.counts.size()},
                          {"chunks", streams.counts.size()},
                          {"entries", line_count},
                          {"bytes", static_cast<uint64_t>(line_count * line_bytes)}};
  co_return make_loki_response(json::serialize(body), streams.coverage);
}

// Volumes are grouped by `targetLabels`, or by the labels of the selector.
std::string format_volume_labels(const QueryParameters& parameters) {
  if (const auto target_labels = parameters.find_text("targetLabels")) return std::string(*target_labels);
  std::vector<std::string> names;
  for (const logql::Stage& stage : logql::parse_log_query(parameters.get_query()).stages) {
    const auto* matcher = std::get_if<logql::LabelFilter>(&stage);
    if (matcher != nullptr && !matcher->name.empty()) names.push_back(matcher->name);
  }
  return names.empty() ? std::string(kServiceAliasLabel) : fmt::to_string(fmt::join(names, ","));
}

Task<HttpResponse> serve_volume(QueryGateway& gateway, HttpRequest request) {
  const QueryParameters parameters(request, gateway);
  if (parameters.find_text("aggregateBy").value_or("series") != "series") {
    throw_failure(ErrorCode::kUnsupported, "aggregateBy supports only series");
  }
  const bool is_instant = !request.path.ends_with("_range");
  const TimeRange time_range = parameters.get_time_range();
  const uint64_t length_ns = static_cast<uint64_t>(time_range.max_ns) - static_cast<uint64_t>(time_range.min_ns) + 1;
  const Duration whole_range(std::clamp<uint64_t>(length_ns, 1, INT64_MAX));
  MetricRequest metric{
      .start_ns = is_instant ? parameters.get_end_ns() : parameters.get_start_ns(),
      .end_ns = parameters.get_end_ns(),
      .step = is_instant ? whole_range
                         : parameters.find_duration("step").value_or(std::max<Duration>(whole_range / 250, 1s))};
  const double line_bytes = co_await estimate_line_bytes(gateway, parameters);
  // The offset turns the window (start, end] into [start, end).
  metric.query = fmt::format("topk({}, sum by ({}) (count_over_time({}\n[{}ns] offset 1ns)) * {})",
                             parameters.get_limit("limit", kDefaultVolumeLimit), format_volume_labels(parameters),
                             parameters.get_query(), metric.step.count(), std::max(std::round(line_bytes), 1.0));
  MetricResult result = co_await gateway.query_metric(metric, parameters.get_read_options());
  co_return co_await make_loki_metric_response(gateway.get_runtime(), std::move(result), metric, is_instant);
}

struct DetectedField {
  std::set<std::string> values;
  std::set<std::string> parsers;  // Empty for a stored field.
};

struct DetectedFields {
  std::map<std::string, DetectedField> fields;
  Coverage coverage;
};

std::map<std::string, DetectedField> collect_fields(const std::vector<ResultLine>& lines) {
  std::map<std::string, DetectedField> fields;
  for (const ResultLine& line : lines) {
    const json::value entry = json::parse(line.text.get_view());
    const bool is_json = entry.at(1).as_string().starts_with('{');
    for (const auto& [category, labels] : entry.at(2).as_object()) {
      for (const auto& [name, value] : labels.as_object()) {
        if (name == kErrorLabel) continue;
        DetectedField& field = fields[std::string(name)];
        field.values.emplace(value.as_string());
        if (category == "parsed") field.parsers.insert(is_json ? "json" : "logfmt");
      }
    }
  }
  return fields;
}

Task<DetectedFields> detect_fields(QueryGateway& gateway, const QueryParameters& parameters) {
  LogResult sample = co_await sample_lines(gateway, parameters, "| json | logfmt",
                                           parameters.get_limit("line_limit", kFieldSampleSize));
  const size_t work_bytes = 8 * estimate_json_bytes(sample.lines);
  co_return co_await run_sized_work(gateway.get_runtime(), work_bytes, [sample = std::move(sample)] {
    return DetectedFields{collect_fields(sample.lines), sample.coverage};
  });
}

std::string_view detect_type(const std::set<std::string>& values) {
  const auto holds_for_all = [&](auto predicate) { return std::ranges::all_of(values, predicate); };
  if (holds_for_all([](const std::string& value) { return logql::parse_number(value).has_value(); })) {
    const auto is_integer = [](const std::string& value) {
      return value.find_first_not_of("-0123456789") == std::string::npos;
    };
    return holds_for_all(is_integer) ? "int" : "float";
  }
  if (holds_for_all([](const std::string& value) { return value == "true" || value == "false"; })) return "boolean";
  if (holds_for_all([](const std::string& value) { return try_parse_duration(value).has_value(); })) return "duration";
  return holds_for_all([](const std::string& value) { return try_parse_byte_count(value).has_value(); }) ? "bytes"
                                                                                                         : "string";
}

Task<HttpResponse> serve_detected_fields(QueryGateway& gateway, HttpRequest request) {
  const QueryParameters parameters(request, gateway);
  const uint32_t limit = parameters.get_limit("limit", kDefaultFieldLimit);
  const DetectedFields detected = co_await detect_fields(gateway, parameters);
  json::array fields;
  for (const auto& [name, field] : detected.fields) {
    if (fields.size() == limit) break;
    json::value parsers;
    if (!field.parsers.empty()) parsers = json::array(field.parsers.begin(), field.parsers.end());
    fields.push_back({{"label", name},
                      {"type", detect_type(field.values)},
                      {"cardinality", field.values.size()},
                      {"parsers", parsers}});
  }
  co_return make_loki_response(json::serialize(json::object{{"fields", fields}, {"limit", limit}}), detected.coverage);
}

Task<HttpResponse> serve_detected_field_values(QueryGateway& gateway, HttpRequest request) {
  const QueryParameters parameters(request, gateway);
  const uint32_t limit = parameters.get_limit("limit", kDefaultFieldLimit);
  DetectedFields detected = co_await detect_fields(gateway, parameters);
  const std::set<std::string>& all_values = detected.fields[parameters.get_path_label_name()].values;
  json::array values(all_values.begin(), all_values.end());
  values.resize(std::min<size_t>(values.size(), limit));
  co_return make_loki_response(json::serialize(json::object{{"values", values}, {"limit", limit}}), detected.coverage);
}

Task<HttpResponse> serve_detected_labels(QueryGateway& gateway, HttpRequest request) {
  const QueryParameters parameters(request, gateway);
  const LabelCountResult streams = co_await count_streams(gateway, parameters, parameters.get_optional_query());
  std::map<std::string_view, std::set<std::string_view>> values;
  for (const LabelCount& stream : streams.counts) {
    visit_key_labels(stream.key, [&](std::string_view name, std::string_view value) { values[name].insert(value); });
  }
  json::array labels;
  for (const auto& [name, label_values] : values)
    labels.push_back({{"label", name}, {"cardinality", label_values.size()}});
  co_return make_loki_response(json::serialize(json::object{{"detectedLabels", labels}}), streams.coverage);
}

Task<HttpResponse> refuse_patterns(QueryGateway&, HttpRequest) {
  throw_failure(ErrorCode::kUnsupported, "pattern detection (/loki/api/v1/patterns) is not supported");
}

}  // namespace

void add_loki_metadata_routes(Routes& routes, QueryGateway& gateway) {
  static constexpr std::pair<std::string_view, QueryHandler> kHandlers[] = {
      {"labels", serve_labels},
      {"label", serve_labels},
      {"label/*/values", serve_label_values},
      {"series", serve_series},
      {"index/stats", serve_index_stats},
      {"index/volume", serve_volume},
      {"index/volume_range", serve_volume},
      {"detected_fields", serve_detected_fields},
      {"detected_field/*/values", serve_detected_field_values},
      {"detected_labels", serve_detected_labels},
      {"patterns", refuse_patterns}};
  for (const auto& [path, handler] : kHandlers)
    add_query_route(routes, fmt::format("/loki/api/v1/{}", path), gateway, handler);
}

}  // namespace wintrail
