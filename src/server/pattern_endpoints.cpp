#include "server/pattern_endpoints.h"

#include <boost/json/serialize.hpp>
#include <numeric>

#include "common/timestamp.h"
#include "query/patterns/field_selection.h"
#include "query/patterns/pattern_clustering.h"
#include "query/patterns/pattern_comparison.h"
#include "server/loki_query_endpoints.h"
#include "server/parameters.h"
#include "server/query_parameters.h"
#include "server/result_json.h"

namespace wintrail {
namespace {

namespace json = boost::json;

constexpr uint32_t kDefaultPatternLimit = 100;
constexpr uint32_t kDefaultChangeLimit = 20;
constexpr size_t kMaxListedServiceCount = 5;
constexpr uint32_t kDefaultStepCount = 60;
constexpr uint32_t kDefaultLokiStepCount = 250;
// Logs Drilldown reads only this many elements.
constexpr uint32_t kDefaultLokiLimit = 500;
constexpr Duration kDefaultComparedRange = 15min;
// It has no capture, so as a filter it returns no line of a pattern.
constexpr std::string_view kLokiRemainder = "(other lines)";

uint64_t sum_counts(std::span<const uint64_t> counts) { return std::reduce(counts.begin(), counts.end()); }
json::array make_array(std::span<const uint64_t> counts) {
  json::array array(counts.begin(), counts.end());
  return array;
}

// Returns the series of each pattern, and last those of the remainder, which may be none.
std::vector<std::span<const PatternSeries>> group_by_pattern(const PatternCounts& counts) {
  std::vector<std::span<const PatternSeries>> groups;
  for (uint32_t index = 0; index <= counts.patterns.size(); ++index) {
    groups.emplace_back(std::ranges::equal_range(counts.series,
                                                 index < counts.patterns.size() ? index : PatternSeries::kRemainder, {},
                                                 &PatternSeries::pattern_index));
  }
  return groups;
}

void add_counts(json::object& object, std::span<const PatternSeries> group, uint32_t step_count) {
  std::vector<uint64_t> counts(step_count);
  json::object levels;
  for (const PatternSeries& series : group) {
    std::ranges::transform(counts, series.counts, counts.begin(), std::plus());
    levels[series.level] = sum_counts(series.counts);
  }
  object["count"] = sum_counts(counts);
  object["levels"] = std::move(levels);
  object["counts"] = make_array(counts);
}

// Returns the start of a response, up to the array `list_name`.
std::string format_header(const PatternCounts& counts, const StepGrid& grid, json::object header,
                          std::string_view list_name) {
  uint64_t line_count = 0;
  for (const PatternSeries& series : counts.series) line_count += sum_counts(series.counts);
  const double step_seconds = std::chrono::duration<double>(grid.get_step()).count();
  header["count"] = line_count;
  header["sampled"] = counts.is_from_sample;
  std::string text = json::serialize(header);
  text.pop_back();
  return text + fmt::format(R"(,"first_step":{},"step":{},"{}":)",
                            static_cast<double>(grid.get_first_multiple()) * step_seconds, step_seconds, list_name);
}

Task<HttpResponse> make_native_response(JsonList body, const ScanSequence& scans, const QueryParameters& parameters) {
  const Coverage& coverage = scans.get_coverage();
  body.suffix += format_statistics(coverage) + format_coverage(coverage, parameters.get_read_options().allows_partial);
  co_return attach_positions(co_await make_list_response(std::move(body)), coverage.positions);
}

Task<HttpResponse> serve_pattern_list(ScanSequence& scans, const QueryParameters& parameters, std::string query) {
  const TimeRange range = parameters.get_time_range();
  const StepGrid grid(range,
                      parameters.find_duration("step").value_or(StepGrid::select_step(range, kDefaultStepCount)));
  PatternCounts counts =
      co_await count_patterns(scans, {std::move(query), grid, parameters.get_limit("limit", kDefaultPatternLimit)});
  std::vector<std::span<const PatternSeries>> groups = group_by_pattern(counts);
  json::object remainder;
  add_counts(remainder, groups.back(), grid.get_step_count());
  JsonList body{.prefix = format_header(counts, grid, {}, "patterns"),
                .element_count = counts.patterns.size(),
                .suffix = R"(,"remainder":)" + json::serialize(remainder)};
  body.append_element = [counts = std::move(counts), groups = std::move(groups), grid](JsonFragments& output,
                                                                                       size_t index) {
    json::object object{{"pattern", format_pattern(counts.patterns[index])},
                        {"filter", format_pattern_filter(counts.patterns[index])}};
    add_counts(object, groups[index], grid.get_step_count());
    output.get_buffer() += json::serialize(object);
  };
  co_return co_await make_native_response(std::move(body), scans, parameters);
}

// Boost.JSON writes every fraction with an exponent.
std::string format_fields(std::span<const FieldDifference> fields, const StepGrid& grid) {
  std::string text = "[";
  for (const FieldDifference& field : fields) {
    const int64_t max_ns = field.time_range.max_ns;
    const json::value until =
        max_ns == grid.get_time_range().max_ns ? json::value() : json::value(format_rfc3339(max_ns + 1));
    text +=
        json::serialize(json::object{{"name", field.name},
                                     {"value", field.value},
                                     {"service", field.service.empty() ? json::value() : json::value(field.service)},
                                     {"filter", field.filter},
                                     {"since", format_rfc3339(field.time_range.min_ns)},
                                     {"until", until},
                                     {"count", field.line_count},
                                     {"reference_since", format_rfc3339(field.reference_time_range.min_ns)},
                                     {"reference_until", format_rfc3339(field.reference_time_range.max_ns + 1)},
                                     {"reference_count", field.reference_line_count},
                                     {"on_all_lines", field.is_on_all_lines}});
    text.pop_back();
    text += fmt::format(R"(,"share":{:.8g},"reference_share":{:.8g}}},)", field.share, field.reference_share);
  }
  close_json_list(text, ']');
  return text;
}

std::string format_change(const PatternComparison& comparison, const PatternChange& change) {
  static constexpr const char* kKindNames[] = {"new", "grown", "stopped"};
  const PatternSeries& series = change.series;
  json::object object{
      {"change", kKindNames[static_cast<size_t>(change.kind)]}, {"pattern", nullptr}, {"filter", nullptr}};
  const bool has_all_lines = series.pattern_index == PatternSeries::kAllLines;
  if (series.pattern_index != PatternSeries::kRemainder) {
    object["pattern"] = has_all_lines ? "<_>" : format_pattern(comparison.counts.patterns[series.pattern_index]);
    object["filter"] = format_series_filter(comparison.counts, series, logql::Dialect::kNative);
  }
  object["service"] = series.service.empty() ? json::value() : json::value(series.service);
  if (series.service.empty()) {
    const std::span services =
        std::span(change.services).first(std::min(change.services.size(), kMaxListedServiceCount));
    object["services"] = json::array(services.begin(), services.end());
    object["service_count"] = change.services.size();
  }
  object["level"] = has_all_lines ? json::value() : json::value(series.level);
  object["count"] = sum_counts(series.counts);
  object["baseline_count"] = sum_counts(series.baseline_counts);
  object["since"] = format_rfc3339(comparison.grid.get_step_start_ns(change.first_step));
  object["until"] = change.end_step == series.counts.size()
                        ? json::value()
                        : json::value(format_rfc3339(comparison.grid.get_step_start_ns(change.end_step)));
  object["changed_count"] = change.changed_count;
  object["counts"] = make_array(series.counts);
  object["baseline_counts"] = make_array(series.baseline_counts);
  std::string text = json::serialize(object);
  text.pop_back();
  return text + fmt::format(R"(,"expected_count":{:.1f},"fields":{}}})", change.expected_count,
                            format_fields(change.fields, comparison.grid));
}

Task<HttpResponse> serve_comparison(ScanSequence& scans, const QueryParameters& parameters, ComparisonRequest request) {
  // The lines that are ahead of the clock have not arrived yet, so the range ends now.
  const int64_t end_ns = parameters.get_end_ns();
  int64_t start_ns = parameters.get_start_ns();
  if (!parameters.find_text("start") && !parameters.find_text("since"))
    start_ns = static_cast<int64_t>(std::max<__int128_t>(
        start_ns, __int128_t{end_ns} - std::clamp<Duration>(request.offset, 1ns, kDefaultComparedRange).count()));
  request.time_range = start_ns < end_ns ? TimeRange{start_ns, end_ns - 1} : TimeRange{1, 0};
  request.max_change_count = parameters.get_limit("limit", kDefaultChangeLimit);
  const uint32_t sample_size = request.compares_fields ? kFieldSampleSize : 0;
  PatternComparison comparison = co_await compare_patterns(scans, std::move(request));
  uint64_t baseline_count = 0;
  for (const PatternSeries& series : comparison.counts.series) baseline_count += sum_counts(series.baseline_counts);
  const std::set<std::string>& omitted_names = comparison.omitted_field_names;
  const json::object header{{"start", format_rfc3339(start_ns)},
                            {"end", format_rfc3339(end_ns)},
                            {"baseline_count", baseline_count},
                            {"omitted_changes", comparison.omitted_change_count},
                            {"by_service", comparison.counts.has_services},
                            {"explained_changes", comparison.explained_change_count},
                            {"name_sample_size", sample_size},
                            {"omitted_fields", json::array(omitted_names.begin(), omitted_names.end())},
                            {"partial_field_period", comparison.has_shortened_field_period}};
  JsonList body{.prefix = format_header(comparison.counts, comparison.grid, header, "changes"),
                .element_count = comparison.changes.size(),
                .suffix = R"(,"fields":)" + format_fields(comparison.fields, comparison.grid)};
  body.append_element = [comparison = std::move(comparison)](JsonFragments& output, size_t index) {
    output.get_buffer() += format_change(comparison, comparison.changes[index]);
  };
  co_return co_await make_native_response(std::move(body), scans, parameters);
}

Task<HttpResponse> serve_patterns(QueryGateway& gateway, HttpRequest request) {
  const QueryParameters parameters(request, gateway);
  ScanSequence scans(gateway, parameters.get_read_options(), parameters.get_dialect());
  std::string query = make_extensible_query(parameters.get_query(), parameters.get_dialect());
  const std::optional<Duration> offset = parameters.find_duration("compare");
  if (!offset) co_return co_await serve_pattern_list(scans, parameters, std::move(query));
  const bool compares_fields = !parameters.find_text("fields") || get_boolean_parameter(request, "fields");
  co_return co_await serve_comparison(
      scans, parameters, {.query = std::move(query), .offset = *offset, .compares_fields = compares_fields});
}

// Keeps the series of as many patterns as fit in `limit` elements beside those of the remainder.
void limit_loki_elements(PatternCounts& counts, uint32_t limit) {
  std::map<std::string, PatternSeries> remainders;
  const auto add_to_remainder = [&](PatternSeries& series) {
    series.pattern_index = PatternSeries::kRemainder;
    const auto [entry, is_new] = remainders.try_emplace(series.level, series);
    if (!is_new) std::ranges::transform(entry->second.counts, series.counts, entry->second.counts.begin(), std::plus());
  };
  std::vector<PatternSeries>& series = counts.series;
  while (!series.empty() &&
         (series.back().pattern_index == PatternSeries::kRemainder || series.size() + remainders.size() > limit)) {
    for (const uint32_t index = series.back().pattern_index; !series.empty() && series.back().pattern_index == index;
         series.pop_back())
      add_to_remainder(series.back());
  }
  for (auto& [level, remainder] : remainders) series.push_back(std::move(remainder));
}

Task<HttpResponse> serve_loki_patterns(QueryGateway& gateway, HttpRequest request) {
  const QueryParameters parameters(request, gateway);
  ScanSequence scans(gateway, parameters.get_read_options(), parameters.get_dialect());
  const TimeRange range = parameters.get_time_range();
  Duration step = parameters.find_duration("step").value_or(StepGrid::select_step(range, kDefaultLokiStepCount));
  // The time of a sample is a whole second.
  if (step > 0s) step = std::max<Duration>(std::chrono::floor<std::chrono::seconds>(step), 1s);
  const StepGrid grid(range, step);
  const uint32_t limit = parameters.get_limit("limit", kDefaultLokiLimit);
  PatternCounts counts = co_await count_patterns(
      scans, {make_extensible_query(parameters.get_query(), parameters.get_dialect()), grid, limit});
  limit_loki_elements(counts, limit);
  JsonList body{.prefix = R"({"status":"success","data":)", .element_count = counts.series.size(), .suffix = "}"};
  body.append_element = [counts = std::move(counts), grid](JsonFragments& output, size_t index) {
    const PatternSeries& series = counts.series[index];
    json::array samples;
    for (uint32_t step_index = 0; step_index < series.counts.size(); ++step_index) {
      const int64_t seconds = (grid.get_first_multiple() + step_index) * (grid.get_step() / 1s);
      if (series.counts[step_index] > 0) samples.push_back(json::array{seconds, series.counts[step_index]});
    }
    const std::string pattern = series.pattern_index == PatternSeries::kRemainder
                                    ? std::string(kLokiRemainder)
                                    : format_pattern(counts.patterns[series.pattern_index]);
    output.get_buffer() +=
        json::serialize(json::object{{"pattern", pattern}, {"level", series.level}, {"samples", std::move(samples)}});
  };
  co_return co_await make_loki_list_response(std::move(body), scans.get_coverage());
}

}  // namespace

void add_pattern_routes(Routes& routes, QueryGateway& gateway) {
  add_query_route(routes, "/api/v1/patterns", gateway, serve_patterns);
  add_query_route(routes, "/loki/api/v1/patterns", gateway, serve_loki_patterns);
}

}  // namespace wintrail
