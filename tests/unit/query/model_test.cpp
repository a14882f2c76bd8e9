// Random queries with streams, tenants, parsers and unwrap, in both dialects, against a model that looks at every row.
// WINTRAIL_MODEL_SEED_COUNT runs more seeds.
#include <gtest/gtest.h>

#include <boost/json/parse.hpp>
#include <cmath>
#include <numeric>

#include "query/series_key.h"
#include "unit/query/model_pipeline.h"

namespace wintrail::model {
namespace {

using Names = std::set<std::string>;
// The values of each series at one point, in the order of time.
using SeriesValues = std::map<Labels, std::vector<double>>;

struct Grouping {
  bool is_without = false;
  Names names;

  std::string get_text() const { return fmt::format("{} ({})", is_without ? "without" : "by", fmt::join(names, ",")); }
  Labels project_labels(Labels labels) const {
    std::erase_if(labels,
                  [&](const auto& label) { return names.contains(label.first) == is_without || label.second.empty(); });
    return labels;
  }
};

Grouping draw_grouping(SeededRandom& random) {
  Grouping grouping{.is_without = random.draw_bool(0.15)};
  if (grouping.is_without)
    return {true, {"latency", "trace_id", "took", "size", "ip", random.draw_element({"host", "pod", "status"})}};
  for (uint64_t count = random.draw_index(3); count > 0; --count) {
    grouping.names.insert(
        random.draw_element({"service", "service_name", "level", "detected_level", "app", "pod", "host", "status",
                             "status", "route", "route", "user_id", "msg", "status_extracted", "状態", "__error__"}));
  }
  return grouping;
}

double aggregate_values(const std::string& function, std::vector<double> values) {
  const auto count = static_cast<double>(values.size());
  const double sum = std::accumulate(values.begin(), values.end(), 0.0);
  if (function == "count") return count;
  if (function == "sum" || function == "bytes") return sum;
  if (function == "avg") return sum / count;
  if (function == "first" || function == "last") return function == "first" ? values.front() : values.back();
  std::ranges::sort(values);
  if (function == "min" || function == "max") return function == "min" ? values.front() : values.back();
  if (function == "quantile") {
    const double rank = 0.9 * (count - 1);
    return std::lerp(values[static_cast<size_t>(rank)], values[static_cast<size_t>(std::ceil(rank))],
                     rank - std::floor(rank));
  }
  for (double& value : values) value = std::pow(value - (sum / count), 2);
  const double variance = aggregate_values("avg", values);
  return function == "stdvar" ? variance : std::sqrt(variance);
}

// OUTER GROUPING (INNER_over_time(PIPELINE [RANGE])), or without OUTER, INNER_over_time(PIPELINE [RANGE]) GROUPING.
struct MetricQuery {
  explicit MetricQuery(SeededRandom& random)
      : inner(random.draw_element({"count", "count", "count", "count", "count", "count", "bytes", "sum", "sum", "avg",
                                   "min", "max", "first", "last", "stddev", "quantile", "quantile"})),
        outer(random.draw_element({"sum", "sum", "sum", "sum", "", "", "max", "min", "count", "avg", "stdvar"})),
        pipeline(draw_query(random, inner != "count" && inner != "bytes")) {
    const bool is_additive = inner == "count" || inner == "bytes" || inner == "sum";
    if (!is_additive && random.draw_bool(0.6)) outer.clear();
    if (!outer.empty() || (!is_additive && random.draw_bool(0.8))) grouping = draw_grouping(random);
    const bool is_same_extreme = inner == outer && (inner == "min" || inner == "max") && grouping &&
                                 !grouping->names.contains(pipeline.sample_name);
    groups_lines = grouping && (outer.empty() || (outer == "sum" && is_additive) || is_same_extreme);
    pipeline.is_grouped = grouping && groups_lines && !grouping->is_without;
    if (grouping) pipeline.grouping_names = grouping->names;
    if (grouping && pipeline.is_grouped) pipeline.read_names.insert(grouping->names.begin(), grouping->names.end());
  }

  std::string get_text(int64_t range_ns) const {
    return fmt::format("{}{}{}_over_time({}{} [{}ns]){} {}", outer, outer.empty() ? "" : "(", inner,
                       inner == "quantile" ? "0.9, " : "", pipeline.text, range_ns, outer.empty() ? "" : ")",
                       grouping ? grouping->get_text() : "");
  }

  // Returns the line's series in the range aggregation.
  Labels get_series(const ModelLine& line) const {
    const bool is_without = grouping && grouping->is_without;
    Names names = grouping && !is_without ? grouping->names : Names();
    if (!pipeline.is_grouped) {
      names.insert({pipeline.is_loki ? "service_name" : "service", "level"});
      if (!is_without) names.insert(pipeline.kept_names.begin(), pipeline.kept_names.end());
      for (const Labels* labels : {&line.stream, &line.fields, &line.parsed}) {
        const bool needs_parser =
            labels == &line.fields && !is_without && (!pipeline.is_loki || line.row.stream.empty());
        for (const auto& [name, value] : *labels) {
          if (!needs_parser || line.parsed_field_names.contains(name)) names.insert(name);
        }
      }
      std::erase_if(names, [&](const std::string& name) {
        return name == pipeline.sample_name || (groups_lines && grouping && grouping->names.contains(name));
      });
    }
    Labels series;
    for (const std::string& name : names) {
      const std::optional<std::string> value = line.find_value(name);
      if (value && (!value->empty() || (pipeline.is_loki && !pipeline.is_grouped))) series[name] = *value;
    }
    return series;
  }

  std::string inner;
  std::string outer;
  ModelQuery pipeline;
  std::optional<Grouping> grouping;
  bool groups_lines = false;  // Otherwise the grouping applies to series.
};

struct ModelSample {
  int64_t timestamp_ns = 0;
  Labels series;
  double value = 0;
  std::string error;
};

using Points = std::map<std::pair<Labels, uint32_t>, double>;

// Returns std::nullopt if the query fails.
std::optional<Points> evaluate_model(const MetricQuery& query, const std::vector<ModelSample>& samples,
                                     const MetricRequest& request, int64_t range_ns) {
  const ModelQuery& pipeline = query.pipeline;
  const bool groups_by_error =
      pipeline.is_grouped && query.grouping && std::ranges::count(query.grouping->names, "__error__") > 0;
  const bool fails_on_error = (pipeline.is_loki || !pipeline.sample_name.empty()) && !groups_by_error;
  const bool counts_parser_errors = pipeline.is_grouped && pipeline.read_names.contains("__error__");
  Points points;
  for (uint32_t index = 0; request.start_ns + index * request.step.count() <= request.end_ns; ++index) {
    SeriesValues windows;
    for (const ModelSample& sample : samples) {
      const int64_t age_ns = request.start_ns + (index * request.step.count()) - sample.timestamp_ns;
      if (age_ns < 0 || age_ns >= range_ns) continue;
      if (!sample.error.empty() && fails_on_error && !(counts_parser_errors && sample.error == "JSONParserErr"))
        return std::nullopt;
      windows[sample.series].push_back(sample.value);
    }
    // A vector aggregation's `without` removes empty labels, whatever its operand.
    const bool has_outer_step =
        query.grouping && (!query.groups_lines || (query.grouping->is_without && !query.outer.empty()));
    SeriesValues groups;
    for (const auto& [series, values] : windows) {
      groups[query.grouping && has_outer_step ? query.grouping->project_labels(series) : series].push_back(
          aggregate_values(query.inner, values));
    }
    for (const auto& [series, values] : groups)
      points[{series, index}] = has_outer_step ? aggregate_values(query.outer, values) : values[0];
  }
  return points;
}

QueryOptions make_options(uint64_t seed) {
  QueryOptions options;
  if (seed % 2 == 0) options.count_cache_bytes = 0;
  if (seed % 5 == 0) options.page_bytes = 4096;
  return options;
}

logql::Dialect get_dialect(const ModelQuery& query) {
  return query.is_loki ? logql::Dialect::kLoki : logql::Dialect::kNative;
}

class ModelTest : public testing::TestWithParam<uint64_t> {
 protected:
  // A third of the seeds never merge.
  ModelTest() {
    if (GetParam() % 4 == 1) cluster.get_node(TestCluster::kNodeCount - 1).context.min_shared_request_count = 2;
    for (int batch = 0; batch < 10; ++batch) insert_batch();
  }

  // Every seventh seed has enough rows for several granules.
  static bool is_large() { return GetParam() % 7 == 0; }

  void insert_batch() {
    store.insert_batch(cluster.random.draw_integer(1, is_large() ? 12'000 : 200));
    if (GetParam() % 3 != 0 && cluster.random.draw_bool(0.5)) cluster.merge_random_parts();
  }

  // Replicas have merged their parts differently.
  void change_replica() {
    for (const uint32_t index : {0, 1}) {
      cluster.get_node(index).refusal =
          cluster.random.draw_bool(0.5) ? std::optional(ErrorCode::kReplicaLost) : std::nullopt;
    }
  }

  std::vector<ModelSample> take_samples(const MetricQuery& query) const {
    std::vector<ModelSample> samples;
    for (const auto& [timestamp_ns, row] : store.get_rows()) {
      if (const std::optional<ModelLine> line = query.pipeline.run_stages(row)) {
        samples.push_back({timestamp_ns, query.get_series(*line),
                           query.inner == "bytes" ? static_cast<double>(line->text.size()) : line->sample,
                           line->get_value("__error__")});
      }
    }
    return samples;
  }

  void check_metric(const MetricQuery& query, const std::vector<ModelSample>& samples, MetricRequest request,
                    int64_t range_ns) {
    request.query = query.get_text(range_ns);
    request.uses_service_alias = query.pipeline.is_loki;
    request.dialect = get_dialect(query.pipeline);
    SCOPED_TRACE(fmt::format("is_loki={} tenant={} {}", query.pipeline.is_loki, query.pipeline.tenant, request.query));
    std::optional<Points> expected = evaluate_model(query, samples, request, range_ns);
    const Result<MetricResult> result =
        cluster.run_query(cluster.get_gateway().query_metric(request, {.tenant = query.pipeline.tenant}));
    ASSERT_EQ(result ? "" : result.get_error().message.substr(0, 14), expected ? "" : "pipeline error")
        << (result ? "" : result.get_error().message);
    if (!expected) return;
    nonempty_answer_count += expected->empty() ? 0 : 1;
    for (const Series& series : result->series) {
      Labels labels;
      visit_key_labels(series.key, [&](std::string_view name, std::string_view value) { labels.emplace(name, value); });
      for (const Sample& sample : series.samples) {
        const auto point = expected->extract({labels, sample.point_index});
        ASSERT_TRUE(point) << "unexpected: " << testing::PrintToString(labels) << " at point " << sample.point_index;
        ASSERT_NEAR(sample.value, point.mapped(), 1e-9 * (1 + std::abs(point.mapped())))
            << testing::PrintToString(labels);
      }
    }
    ASSERT_EQ(*expected, Points()) << "these points are missing";
  }

  void check_lines(const ModelQuery& query, const LogScan& scan) {
    SCOPED_TRACE(fmt::format("is_loki={} tenant={} {}", query.is_loki, query.tenant, query.text));
    std::deque<ModelLine> expected;
    for (const auto& [timestamp_ns, row] : store.get_rows()) {
      std::optional<ModelLine> line =
          scan.time_range.contains(timestamp_ns, timestamp_ns) ? query.run_stages(row) : std::nullopt;
      if (line) scan.is_forward ? expected.push_back(*std::move(line)) : expected.push_front(*std::move(line));
    }
    const LogResult result = *cluster.run_query(cluster.get_gateway().query_logs(scan, {.tenant = query.tenant}));
    for (size_t index = 0; index < std::min(result.lines.size(), expected.size()); ++index) {
      ASSERT_EQ(result.lines[index].key.timestamp_ns, expected[index].row.timestamp_ns)
          << "actual: " << result.lines[index].stream.get_view() << result.lines[index].text.get_view()
          << "\nexpected: " << expected[index].row.text;
      ASSERT_NO_FATAL_FAILURE(check_line(result.lines[index], expected[index]));
    }
    ASSERT_EQ(result.lines.size(), std::min<size_t>(expected.size(), scan.limit));
    nonempty_answer_count += expected.empty() ? 0 : 1;
  }

  static void check_line(const ResultLine& actual, const ModelLine& expected) {
    const boost::json::value text = boost::json::parse(actual.text.get_view());
    if (!expected.query.is_loki) {
      ASSERT_EQ(text.at("message").as_string(), expected.is_text_derived ? "" : expected.text);
      return;
    }
    ASSERT_EQ(text.at(1).as_string(), expected.text);
    Labels expected_labels;
    for (const Labels* labels : {&expected.stream, &expected.fields, &expected.parsed})
      expected_labels.insert(labels->begin(), labels->end());
    for (const char* name : {"service_name", "level", "detected_level"}) {
      if (const std::optional<std::string> value = expected.find_value(name); value && value != "unknown")
        expected_labels.emplace(name, *value);
    }
    Labels labels;
    for (const boost::json::value stream = boost::json::parse(actual.stream.get_view());
         const auto& [name, value] : stream.as_object()) {
      if (name != "__error_details__" && value != "unknown") labels.emplace(name, value.as_string());
    }
    ASSERT_EQ(labels, expected_labels) << expected.row.text;
  }

  TestCluster cluster{GetParam(), make_options(GetParam())};
  ModelStore store{cluster, /*has_irregular_rows=*/GetParam() % 8 < 5};
  int nonempty_answer_count = 0;
};

TEST_P(ModelTest, LogQueriesReturnTheModelsLinesAndLabels) {
  SeededRandom& random = cluster.random;
  const int query_count = is_large() ? 20 : 200;
  for (int index = 0; index < query_count; ++index) {
    const ModelQuery query = draw_query(random, /*has_unwrap=*/false);
    LogScan scan{.query = query.text,
                 .is_forward = random.draw_bool(0.5),
                 .limit = random.draw_element({5U, 300U}),
                 .format = query.is_loki ? LineFormat::kLoki : LineFormat::kNative};
    scan.dialect = get_dialect(query);
    if (random.draw_bool(0.3))
      scan.time_range = {kTimeSpanNs / 3, kTimeSpanNs / 3 + static_cast<int64_t>(random.draw_index(kTimeSpanNs))};
    ASSERT_NO_FATAL_FAILURE(check_lines(query, scan));
    change_replica();
  }
  EXPECT_GT(nonempty_answer_count, query_count / 10);
}

TEST_P(ModelTest, MetricQueriesReturnTheModelsSeries) {
  SeededRandom& random = cluster.random;
  const int query_count = is_large() ? 15 : 150;
  for (int index = 0; index < query_count; ++index) {
    const MetricQuery query(random);
    std::vector<ModelSample> samples = take_samples(query);
    const int64_t range_ns = kTimeSpanNs / random.draw_element({1, 1, 4, 7});
    const int64_t step_ns = kTimeSpanNs / random.draw_element({4, 5});
    const int64_t length_ns = random.draw_element<int64_t>({0, kTimeSpanNs});
    int64_t end_ns = kTimeSpanNs - static_cast<int64_t>(random.draw_index(kTimeSpanNs / 4));
    // A dashboard's refreshes meet what the earlier ones have cached.
    for (int round = 0; round < 3; ++round) {
      ASSERT_NO_FATAL_FAILURE(
          check_metric(query, samples, {"", end_ns - length_ns, end_ns, Duration(step_ns)}, range_ns));
      end_ns += random.draw_element<int64_t>({0, step_ns, 1000});
      if (!random.draw_bool(0.02)) continue;
      insert_batch();
      samples = take_samples(query);
    }
    change_replica();
  }
  EXPECT_GT(nonempty_answer_count, query_count / 5);
}

uint64_t get_seed_count() {
  const char* const text = std::getenv("WINTRAIL_MODEL_SEED_COUNT");  // NOLINT(concurrency-mt-unsafe)
  return text != nullptr ? std::stoull(text) : 14;
}

INSTANTIATE_TEST_SUITE_P(Seeds, ModelTest, testing::Range<uint64_t>(1, get_seed_count() + 1));

}  // namespace
}  // namespace wintrail::model
