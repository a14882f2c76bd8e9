// Names, values, series and volumes are exact. Detected fields come from a sample of the newest lines, as in Loki.

#include <absl/strings/str_split.h>

#include <boost/json/parse.hpp>
#include <boost/json/serialize.hpp>
#include <map>
#include <set>

#include "common/units.h"
#include "query/gateway/sized_work.h"
#include "query/logql/literals.h"
#include "query/logql/parser.h"
#include "query/pipeline/log_line.h"
#include "query/series_key.h"
#include "server/label_parsers.h"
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
constexpr size_t kMaxSampledLineBytes = size_t{1} << 20;
constexpr size_t kMaxSelectorCount = 32;

void append_string(JsonFragments& output, std::string_view text) { output.add_string(text); }

// Sorts the counts by key.
Task<Result<std::vector<LabelCount>>> remove_repeated_keys(Runtime& runtime, std::vector<LabelCount> counts) {
  const size_t work_bytes = 100 * counts.size();
  co_return co_await run_sized_work(runtime, work_bytes, [counts = std::move(counts)]() mutable {
    std::ranges::sort(counts, {}, &LabelCount::key);
    counts.erase(std::ranges::unique(counts, {}, &LabelCount::key).begin(), counts.end());
    return std::move(counts);
  });
}

// Lists the distinct keys of `result` in order.
Task<HttpResponse> make_key_response(Runtime& runtime, LabelCountResult result,
                                     void (*append_key)(JsonFragments&, std::string_view)) {
  result.counts = *co_await remove_repeated_keys(runtime, std::move(result.counts));
  Coverage coverage = std::move(result.coverage);
  JsonList body{.prefix = R"({"status":"success","data":)", .element_count = result.counts.size(), .suffix = "}"};
  if (result.is_truncated && coverage.missing_shards.empty()) {
    body.suffix = R"(,"warnings":["the list may be incomplete; narrow the selector or time range"]})";
  }
  body.append_element = [result = std::move(result), append_key](JsonFragments& output, size_t index) {
    append_key(output, result.counts[index].key);
  };
  co_return co_await make_loki_list_response(std::move(body), std::move(coverage));
}

Task<Result<LabelCountResult>> count_streams(QueryGateway& gateway, const QueryParameters& parameters,
                                             std::string query, TimeRange time_range, ReadOptions options) {
  return gateway.count_labels({.query = std::move(query),
                               .time_range = time_range,
                               .labels = {.mode = LabelSelection::Mode::kStream, .uses_service_alias = true},
                               .dialect = parameters.get_dialect()},
                              std::move(options));
}

ReadOptions get_intermediate_options(const QueryParameters& parameters) {
  ReadOptions options = parameters.get_read_options();
  options.is_intermediate = true;
  return options;
}

Task<HttpResponse> serve_labels(QueryGateway& gateway, HttpRequest request) {
  const QueryParameters parameters(request, gateway);
  LabelCountResult result = *co_await list_label_names(gateway, parameters);
  if (std::ranges::count(result.counts, kServiceLabel, &LabelCount::key) > 0) {
    result.counts.push_back({std::string(kServiceAliasLabel)});
  }
  co_return co_await make_key_response(gateway.get_runtime(), std::move(result), append_string);
}

Task<HttpResponse> serve_label_values(QueryGateway& gateway, HttpRequest request) {
  const QueryParameters parameters(request, gateway);
  LabelCountResult result =
      *co_await count_label_values(gateway, parameters, parameters.get_path_label_name(), kMaxValueCount);
  co_return co_await make_key_response(gateway.get_runtime(), std::move(result), append_string);
}

uint64_t count_key_bytes(const LabelCountResult& result) {
  uint64_t byte_count = 0;
  for (const LabelCount& count : result.counts) byte_count += sizeof count + count.key.size();
  return byte_count;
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
  LabelCountResult streams;
  Runtime& runtime = gateway.get_runtime();
  const TimePoint start_time = runtime.get_time();
  ReadOptions options = parameters.get_read_options();
  for (const std::string& selector : selectors) {
    options.elapsed_time = runtime.get_time() - start_time;
    LabelCountResult result =
        *co_await count_streams(gateway, parameters, selector, parameters.get_label_time_range(), options);
    const uint64_t earlier_bytes = count_key_bytes(streams);
    std::ranges::move(result.counts, std::back_inserter(streams.counts));
    if (streams.memory) {
      streams.counts = *co_await remove_repeated_keys(runtime, std::move(streams.counts));
      streams.memory->add_bytes(count_key_bytes(streams) - earlier_bytes);
    } else {
      streams.memory = result.memory;
    }
    // The earliest position of a shard is the one that every selector reflects.
    streams.coverage.positions.merge(result.coverage.positions);
    std::ranges::copy(result.coverage.missing_shards, std::back_inserter(streams.coverage.missing_shards));
  }
  co_return co_await make_key_response(gateway.get_runtime(), std::move(streams), append_labels_json);
}

// Returns a text of the log query to which stages can be appended.
std::string get_pipeline_text(const std::string& query, const QueryParameters& parameters) {
  // The line break ends a trailing comment.
  return logql::parse_log_query(query, parameters.get_dialect()).text + '\n';
}

// Returns a request for the line bytes of each stream in each of the `step_count` steps before `end_ns`.
MetricRequest make_bytes_request(const QueryParameters& parameters, int64_t end_ns, Duration step, uint64_t step_count,
                                 std::string_view filters) {
  // A window cannot be empty, so an empty range gets a filter that no line passes.
  const TimeRange time_range = parameters.get_time_range();
  if (time_range.max_ns < time_range.min_ns) filters = R"(|= "x" != "x")";
  // The offset turns the window (start, end] into [start, end).
  return {.query = fmt::format("bytes_over_time({}{}[{}ns] offset 1ns)",
                               get_pipeline_text(parameters.get_query(), parameters), filters, step.count()),
          .start_ns = static_cast<int64_t>(static_cast<uint64_t>(end_ns) - ((step_count - 1) * step.count())),
          .end_ns = end_ns,
          .step = step,
          .uses_service_alias = true,
          .dialect = parameters.get_dialect(),
          .ignores_metadata = true};
}

// The same for all of the time range, as one step.
MetricRequest make_total_bytes_request(const QueryParameters& parameters, std::string_view filters = "") {
  const TimeRange time_range = parameters.get_time_range();
  const uint64_t length_ns = static_cast<uint64_t>(time_range.max_ns) - static_cast<uint64_t>(time_range.min_ns) + 1;
  const int64_t end_ns = time_range.max_ns < INT64_MAX ? time_range.max_ns + 1 : parameters.get_end_ns();
  return make_bytes_request(parameters, end_ns, Duration(std::clamp<uint64_t>(length_ns, 1, INT64_MAX)), 1, filters);
}

Duration get_volume_step(const QueryParameters& parameters, const MetricRequest& total) {
  const Duration default_step = std::max(std::chrono::floor<std::chrono::seconds>(total.step / 250), 1s);
  const Duration step = parameters.find_duration("step").value_or(default_step);
  if (step <= 0s) throw_failure(ErrorCode::kBadRequest, "step must be positive");
  return step;
}

// Divides the one step of `total` at the multiples of `step`. The first and the last piece may be shorter than the
// others, and are then requests of their own.
std::vector<MetricRequest> divide_bytes_request(const QueryParameters& parameters, const MetricRequest& total,
                                                Duration step, std::string_view filters) {
  const Duration last = std::min(get_step_offset(total.end_ns, step), total.step);
  const Duration first = (total.step - last) % step;
  const uint64_t step_count = (total.step - last) / step;
  const int64_t aligned_end_ns = total.end_ns - last.count();
  std::vector<MetricRequest> requests;
  if (first > 0s) {
    const int64_t first_end_ns = aligned_end_ns - (total.step - last - first).count();
    requests.push_back(make_bytes_request(parameters, first_end_ns, first, 1, filters));
  }
  if (step_count > 0) requests.push_back(make_bytes_request(parameters, aligned_end_ns, step, step_count, filters));
  if (last > 0s) requests.push_back(make_bytes_request(parameters, total.end_ns, last, 1, filters));
  return requests;
}

// Appends the points of `later` to `result`, which has `point_count` points.
void append_points(MetricResult& result, uint32_t point_count, MetricResult later) {
  std::map<std::string_view, Series*> later_series;
  for (Series& series : later.series) {
    for (Sample& sample : series.samples) sample.point_index += point_count;
    later_series[series.key] = &series;
    result.memory->add_bytes(series.samples.size() * sizeof(Sample));
  }
  for (Series& series : result.series) {
    if (const auto entry = later_series.extract(series.key))
      std::ranges::copy(entry.mapped()->samples, std::back_inserter(series.samples));
  }
  for (const auto& [key, series] : later_series) result.series.push_back(*series);
  std::ranges::copy(later.coverage.missing_shards, std::back_inserter(result.coverage.missing_shards));
}

Task<HttpResponse> serve_index_stats(QueryGateway& gateway, HttpRequest request) {
  const QueryParameters parameters(request, gateway);
  const LabelCountResult streams = *co_await count_streams(
      gateway, parameters, parameters.get_query(), parameters.get_time_range(), get_intermediate_options(parameters));
  uint64_t line_count = 0;
  for (const LabelCount& stream : streams.counts) line_count += stream.line_count;
  MetricRequest metric = make_total_bytes_request(parameters);
  metric.query = fmt::format("sum({})", metric.query);
  const MetricResult bytes = *co_await gateway.query_metric(metric, parameters.get_read_options());
  const json::object body{
      {"streams", streams.counts.size()},
      {"chunks", streams.counts.size()},
      {"entries", line_count},
      {"bytes", bytes.series.empty() ? 0 : static_cast<uint64_t>(bytes.series[0].samples[0].value)}};
  co_return make_loki_response(json::serialize(body), streams.coverage);
}

std::vector<std::string> get_selector_labels(const QueryParameters& parameters) {
  std::vector<std::string> names;
  for (const logql::Stage& stage : logql::parse_log_query(parameters.get_query()).stages) {
    const auto* matcher = std::get_if<logql::LabelFilter>(&stage);
    if (matcher != nullptr && !matcher->name.empty()) names.push_back(matcher->name);
  }
  if (names.empty()) names.emplace_back(kServiceAliasLabel);
  return names;
}

// Returns, for the `limit` label names with the most bytes, the sum of the series that have that label.
std::vector<Series> sum_by_label_name(const std::vector<Series>& streams, size_t limit) {
  std::map<std::string_view, std::map<uint32_t, double>> sums;
  for (const Series& stream : streams) {
    visit_key_labels(stream.key, [&](std::string_view name, std::string_view) {
      std::map<uint32_t, double>& points = sums[name];
      for (const Sample& sample : stream.samples) points[sample.point_index] += sample.value;
    });
  }
  std::multimap<double, Series, std::greater<>> ranking;
  for (const auto& [name, points] : sums) {
    Series series{.key = fmt::format("{}=\xff", name)};
    double total = 0;
    for (const auto& [point_index, value] : points) {
      series.samples.push_back({point_index, value});
      total += value;
    }
    ranking.emplace(total, std::move(series));
  }
  std::vector<Series> largest;
  for (auto& [total, series] : ranking) {
    if (largest.size() < limit) largest.push_back(std::move(series));
  }
  return largest;
}

Task<HttpResponse> serve_volume(QueryGateway& gateway, HttpRequest request) {
  const QueryParameters parameters(request, gateway);
  const std::string_view aggregation = parameters.find_text("aggregateBy").value_or("series");
  if (aggregation != "series" && aggregation != "labels") {
    throw_failure(ErrorCode::kBadRequest, "invalid aggregateBy \"{}\": expected series or labels", aggregation);
  }
  // Only streams that have every target label count.
  std::vector<std::string> names = absl::StrSplit(std::string(parameters.find_text("targetLabels").value_or("")),
                                                  absl::ByAnyChar(", "), absl::SkipEmpty());
  std::string filters;
  for (std::string& name : names) {
    name = logql::sanitize_label_name(name);
    // Without the parentheses, a name such as json would be a stage.
    filters += fmt::format("| ({} != ``) ", name);
  }
  const bool is_instant = !request.path.ends_with("_range");
  const uint32_t limit = parameters.get_limit("limit", kDefaultVolumeLimit);
  std::vector<MetricRequest> metrics = {make_total_bytes_request(parameters, filters)};
  const Duration step = is_instant ? metrics[0].step : get_volume_step(parameters, metrics[0]);
  if (!is_instant) metrics = divide_bytes_request(parameters, metrics[0], step, filters);
  if (names.empty() && aggregation == "series") names = get_selector_labels(parameters);
  for (MetricRequest& metric : metrics) {
    if (!names.empty()) metric.query = fmt::format("sum by ({}) ({})", fmt::join(names, ","), metric.query);
    if (aggregation == "series") metric.query = fmt::format("topk({}, {})", limit, metric.query);
    if (is_instant) metric.query = fmt::format("sort_desc({})", metric.query);
  }
  MetricRequest& metric = metrics[0];
  const ReadOptions options =
      aggregation == "labels" ? get_intermediate_options(parameters) : parameters.get_read_options();
  MetricResult result = *co_await gateway.query_metric(metric, options);
  metric.step = step;
  for (const MetricRequest& later : std::span(metrics).subspan(1)) {
    append_points(result, (Duration(metric.end_ns - metric.start_ns) / step) + 1,
                  *co_await gateway.query_metric(later, options));
    metric.end_ns = later.end_ns;
  }
  if (aggregation == "labels") {
    result.series = *co_await run_sized_work(
        gateway.get_runtime(), SIZE_MAX,
        [streams = std::move(result.series), limit] { return sum_by_label_name(streams, limit); });
  }
  co_return co_await make_loki_metric_response(std::move(result), metric, is_instant);
}

struct DetectedField {
  std::set<std::string> values;
  std::set<std::string> parsers;  // Empty for a stored field.
  std::vector<std::string> json_path;
  uint64_t byte_count = 0;
};

using DetectedFields = std::map<std::string, DetectedField>;

// Returns the first `limit` fields by name, or only the field `selected_name`.
DetectedFields collect_fields(const LogResult& sample, size_t limit, const std::optional<std::string>& selected_name) {
  constexpr uint64_t kFieldOverheadBytes = 256;
  constexpr uint64_t kValueOverheadBytes = 80;
  DetectedFields fields;
  const auto add_bytes = [&](DetectedField& field, uint64_t byte_count) {
    field.byte_count += byte_count;
    sample.memory->add_bytes(byte_count);
  };
  for (const ResultLine& line : sample.lines) {
    if (line.text.empty() || line.text.size() > kMaxSampledLineBytes) continue;
    std::string text;
    append_escaping_controls(text, line.text.get_view());
    const json::value entry = json::parse(text);
    const json::value* const parsed = entry.at(2).as_object().if_contains("parsed");
    LabelParsers parsers(entry.at(1).as_string(), parsed != nullptr && parsed->as_object().contains(kErrorLabel));
    for (const auto& [category, labels] : entry.at(2).as_object()) {
      for (const auto& [key, value] : labels.as_object()) {
        // A parser has folded the name.
        const std::string name(selected_name && is_label_named(*selected_name, key) ? *selected_name
                                                                                    : std::string_view(key));
        if (name == kErrorLabel || name == kErrorDetailsLabel || (selected_name && name != *selected_name) ||
            (fields.size() == limit && name > fields.rbegin()->first)) {
          continue;
        }
        std::optional<LabelParser> parser = category == "parsed" ? parsers.find_parser(key) : LabelParser{};
        if (!parser) continue;
        DetectedField& field = fields[name];
        if (field.values.empty()) add_bytes(field, kFieldOverheadBytes + name.size());
        if (field.values.emplace(value.as_string()).second)
          add_bytes(field, kValueOverheadBytes + value.as_string().size());
        if (!parser->name.empty()) field.parsers.emplace(parser->name);
        if (field.json_path.empty()) {
          field.json_path = std::move(parser->json_path);
          for (const std::string& segment : field.json_path) add_bytes(field, kValueOverheadBytes + segment.size());
        }
        if (fields.size() > limit)
          sample.memory->release_bytes(fields.extract(std::prev(fields.end())).mapped().byte_count);
      }
    }
  }
  return fields;
}

// The array of a response about detected labels, fields or values.
struct DetectedList {
  struct Element {
    std::string text;
    // The members that follow "label", or none if the element is only its text.
    std::string members;
  };

  std::string_view name;
  std::string suffix = "}";
  std::vector<Element> elements;
};

// `memory` has been charged for the texts of `list`, and stays so until they are sent.
Task<HttpResponse> make_detected_response(DetectedList list, Coverage coverage, ResultMemory memory) {
  JsonList body{
      .prefix = fmt::format(R"({{"{}":)", list.name), .element_count = list.elements.size(), .suffix = list.suffix};
  body.append_element = [elements = std::move(list.elements), memory = std::move(memory)](JsonFragments& output,
                                                                                          size_t index) {
    const auto& [text, members] = elements[index];
    if (members.empty()) return output.add_string(text);
    output.get_buffer() += R"({"label":)";
    output.add_string(text);
    output.get_buffer() += fmt::format(",{}}}", members);
  };
  return make_loki_list_response(std::move(body), std::move(coverage));
}

// Responds with the list that `describe_sample` makes of the newest lines, on a worker.
Task<HttpResponse> make_sample_response(QueryGateway& gateway, const QueryParameters& parameters,
                                        std::function<DetectedList(const LogResult&)> describe_sample) {
  LogResult sample = *co_await gateway.query_logs(
      {.query = get_pipeline_text(parameters.get_optional_query(), parameters) + "| json | logfmt",
       .time_range = parameters.get_time_range(),
       .limit = parameters.get_limit("line_limit", kFieldSampleSize),
       .format = LineFormat::kLokiCategorized,
       .dialect = parameters.get_dialect(),
       .max_text_bytes = kMaxSampledLineBytes},
      parameters.get_read_options());
  size_t work_bytes = 0;
  for (const ResultLine& line : sample.lines) work_bytes += 8 * line.text.size();
  Coverage coverage = sample.coverage;
  ResultMemory memory = sample.memory;
  DetectedList list =
      *co_await run_sized_work(gateway.get_runtime(), work_bytes,
                               [sample = std::move(sample), describe_sample] { return describe_sample(sample); });
  co_return co_await make_detected_response(std::move(list), std::move(coverage), std::move(memory));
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

uint32_t get_field_limit(const QueryParameters& parameters) {
  return parameters.get_limit(parameters.find_text("limit") ? "limit" : "field_limit", kDefaultFieldLimit);
}

Task<HttpResponse> serve_detected_fields(QueryGateway& gateway, HttpRequest request) {
  const QueryParameters parameters(request, gateway);
  const uint32_t limit = get_field_limit(parameters);
  co_return co_await make_sample_response(gateway, parameters, [limit](const LogResult& sample) {
    DetectedList list{"fields", fmt::format(R"(,"limit":{}}})", limit)};
    for (const auto& [name, field] : collect_fields(sample, limit, std::nullopt)) {
      json::value parsers;
      if (!field.parsers.empty()) parsers = json::array(field.parsers.begin(), field.parsers.end());
      std::string members = fmt::format(R"("type":"{}","cardinality":{},"parsers":{})", detect_type(field.values),
                                        field.values.size(), json::serialize(parsers));
      if (!field.json_path.empty()) {
        members += R"(,"jsonPath":)" + json::serialize(json::array(field.json_path.begin(), field.json_path.end()));
      }
      list.elements.push_back({name, std::move(members)});
    }
    return list;
  });
}

Task<HttpResponse> serve_detected_field_values(QueryGateway& gateway, HttpRequest request) {
  const QueryParameters parameters(request, gateway);
  const uint32_t limit = get_field_limit(parameters);
  const auto describe_values = [limit, name = parameters.get_path_label_name()](const LogResult& sample) {
    DetectedFields fields = collect_fields(sample, 1, name);
    DetectedList list{"values", fmt::format(R"(,"limit":{}}})", limit)};
    for (const std::string& value : fields[name].values) {
      if (list.elements.size() < limit) list.elements.push_back({value});
    }
    return list;
  };
  co_return co_await make_sample_response(gateway, parameters, describe_values);
}

DetectedList describe_stream_labels(const LabelCountResult& streams) {
  constexpr uint64_t kNameBytes = 256;
  constexpr uint64_t kValueBytes = 48;
  std::map<std::string_view, std::set<std::string_view>> values;
  for (const LabelCount& stream : streams.counts) {
    visit_key_labels(stream.key, [&](std::string_view name, std::string_view value) {
      std::set<std::string_view>& known = values[name];
      if (known.insert(value).second) streams.memory->add_bytes(known.size() == 1 ? kNameBytes : kValueBytes);
    });
  }
  DetectedList list{"detectedLabels"};
  for (const auto& [name, label_values] : values)
    list.elements.push_back({std::string(name), fmt::format(R"("cardinality":{})", label_values.size())});
  return list;
}

Task<HttpResponse> serve_detected_labels(QueryGateway& gateway, HttpRequest request) {
  const QueryParameters parameters(request, gateway);
  LabelCountResult streams =
      *co_await count_streams(gateway, parameters, parameters.get_optional_query(), parameters.get_label_time_range(),
                              get_intermediate_options(parameters));
  size_t work_bytes = 0;
  for (const LabelCount& stream : streams.counts) work_bytes += 8 * stream.key.size();
  Coverage coverage = streams.coverage;
  ResultMemory memory = streams.memory;
  DetectedList list = *co_await run_sized_work(
      gateway.get_runtime(), work_bytes, [streams = std::move(streams)] { return describe_stream_labels(streams); });
  co_return co_await make_detected_response(std::move(list), std::move(coverage), std::move(memory));
}

}  // namespace

void add_loki_metadata_routes(Routes& routes, QueryGateway& gateway) {
  static constexpr std::pair<std::string_view, Task<HttpResponse> (*)(QueryGateway&, HttpRequest)> kHandlers[] = {
      {"labels", serve_labels},
      {"label", serve_labels},
      {"label/*/values", serve_label_values},
      {"series", serve_series},
      {"index/stats", serve_index_stats},
      {"index/volume", serve_volume},
      {"index/volume_range", serve_volume},
      {"detected_fields", serve_detected_fields},
      {"detected_field/*/values", serve_detected_field_values},
      {"detected_labels", serve_detected_labels}};
  for (const auto& [path, handler] : kHandlers)
    add_query_route(routes, fmt::format("/loki/api/v1/{}", path), gateway, handler);
}

}  // namespace wintrail
