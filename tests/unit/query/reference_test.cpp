// Random data and random queries, against an evaluator that looks at every row and shares no code with the engine's
// parser, planner or scanner.
#include <gtest/gtest.h>
#include <re2/re2.h>

#include <algorithm>
#include <boost/json/parse.hpp>
#include <set>

#include "query/cursor.h"
#include "query/pipeline/field_json.h"
#include "query/series_key.h"
#include "unit/query/test_cluster.h"

namespace wintrail {
namespace {

constexpr int64_t kTimeSpanNs = 1000;
const std::vector<std::string> kServices = {"api", "auth", "billing", "db", "édge", "web"};
const std::vector<std::string> kLevels = {"info", "info", "info", "error", "warn", ""};
const std::vector<std::string> kIds = {"4bf92f3577b34da6", "4bf92f3577b34da6a", "req_00012345", "12345678"};
const std::vector<std::string> kWords = {"timeout", "Timeout", "retry", "ok", "10.0.0.1", "took=25ms", "é", "a.b"};

std::string draw_id(SeededRandom& random) {
  return random.draw_bool(0.02) ? random.draw_element(kIds) : fmt::format("{:016x}", random.draw_bits());
}

TestRow draw_row(SeededRandom& random, int64_t base_ns, uint64_t number) {
  TestRow row{base_ns + static_cast<int64_t>(random.draw_index(random.draw_bool(0.05) ? kTimeSpanNs : 20)),
              random.draw_bool(0.6) ? kServices[0] : random.draw_element(kServices), random.draw_element(kLevels)};
  for (uint64_t count = random.draw_index(4); count > 0; --count) {
    row.message +=
        (random.draw_bool(0.3) ? draw_id(random) : random.draw_element(kWords)) + random.draw_element({" ", "", "-"});
  }
  row.fields.push_back({"number", std::to_string(number), FieldType::kJson});
  if (row.message.empty()) row.fields.push_back({"message", ""});
  if (random.draw_bool(0.8)) row.fields.push_back({"host", fmt::format("h{}", random.draw_index(4))});
  if (random.draw_bool(0.4)) row.fields.push_back({"trace_id", draw_id(random)});
  // Several paths and types with one label name.
  for (const char* path : {"http\xffstatus", "http.status", "http\xffstatus"}) {
    const std::string status = random.draw_element({"200", "404", "500", "null"});
    if (random.draw_bool(0.3))
      row.fields.push_back({path, status, random.draw_element({FieldType::kJson, FieldType::kString})});
  }
  return row;
}

void insert_random_batch(TestCluster& cluster, uint64_t max_row_count) {
  const auto base_ns = static_cast<int64_t>(cluster.random.draw_index(kTimeSpanNs));
  std::vector<TestRow> rows(cluster.random.draw_integer(1, max_row_count));
  uint64_t number = cluster.get_rows().size();
  for (TestRow& row : rows) row = draw_row(cluster.random, base_ns, number++);
  cluster.insert_rows(std::move(rows));
  if (cluster.random.draw_bool(0.3)) cluster.merge_random_parts();
}

// Every fourth seed has enough rows for several granules and slices.
void fill_cluster(TestCluster& cluster, uint64_t seed) {
  for (int batch = 0; batch < 12; ++batch) insert_random_batch(cluster, seed % 4 == 0 ? 12'000 : 150);
}

// The text that line filters read.
std::string get_text(const TestRow& row) {
  if (!row.message.empty()) return row.message;
  std::vector<Field> fields;
  for (const auto& [path, value, type] : row.fields) {
    if (path != "message") fields.push_back({path, value, type});
  }
  std::string text = "{";
  append_field_members(text, fields);
  return text + "}";
}

std::string get_label(const TestRow& row, const std::string& name) {
  if (name == "service" || name == "service_name") return row.service;
  if (name == "level") return row.level;
  if (name == "detected_level") return row.level.empty() ? "unknown" : row.level;
  if (name == "message") return row.message;
  std::string value;
  for (const TestField& field : row.fields) {
    if (field.path == name || (name == "http_status" && field.path.starts_with("http"))) value = field.value;
  }
  return value;
}

struct Filter {
  std::string text;
  std::function<bool(const TestRow&)> matches;
};

Filter draw_matcher(SeededRandom& random) {
  static const std::vector<std::pair<std::string, std::vector<std::string>>> kChoices = {
      {"service", {"api", "db", "api|web", "a.*", "absent"}},
      {"service_name", {"édge", "(auth|db)", ".+"}},
      {"level", {"error", "", "error|warn", ".*"}},
      {"detected_level", {"unknown", "info"}},
      {"host", {"h1", "", "h[12]", "h0|"}},
      {"http_status", {"500", "null", "[45].."}},
      {"message", {"ok ", "4bf92f3577b34da6", ".*retry.*"}},
      {"trace_id", {kIds[0], kIds[2], kIds[0] + "|" + kIds[3], kIds[0] + "|"}}};
  const auto& [name, values] = random.draw_element(kChoices);
  const std::string value = random.draw_element(values);
  const std::string symbol = random.draw_element({"=", "=", "=~", "=~", "!=", "!~"});
  return {fmt::format("{}{}`{}`", name, symbol, value), [=, regex = std::make_shared<RE2>(value)](const TestRow& row) {
            const std::string actual = get_label(row, name);
            return (symbol.ends_with('~') ? RE2::FullMatch(actual, *regex) : actual == value) !=
                   symbol.starts_with('!');
          }};
}

Filter draw_label_filter(SeededRandom& random, int depth) {
  if (random.draw_bool(0.15)) {
    return {"http_status >= 404",
            [](const TestRow& row) { return std::atoi(get_label(row, "http_status").c_str()) >= 404; }};
  }
  if (depth == 0 || random.draw_bool(0.5)) return draw_matcher(random);
  const Filter left = draw_label_filter(random, depth - 1);
  const Filter right = draw_label_filter(random, depth - 1);
  const bool is_and = random.draw_bool(0.4);
  return {fmt::format("({} {} {})", left.text, is_and ? "and" : "or", right.text), [=](const TestRow& row) {
            return is_and ? left.matches(row) && right.matches(row) : left.matches(row) || right.matches(row);
          }};
}

Filter draw_line_filter(SeededRandom& random) {
  static const std::vector<std::string> kTexts = {"timeout",           "",   "out re", "0.0", "é", kIds[0],
                                                  " " + kIds[0] + " ", "345"};
  static const std::vector<std::string> kRegexes = {R"(\b4bf92f3577b34da6\b)",
                                                    R"(\b12345678\b|\breq_00012345\b)",
                                                    "(?i)timeout",
                                                    "retry|ok",
                                                    R"(took=\d+ms)",
                                                    "^ok",
                                                    "times?out",
                                                    R"(a\.b$)",
                                                    "a.b",
                                                    "(?i)TOOK=25|retry",
                                                    "(?i)É",
                                                    "(?i)4BF92F3577",
                                                    "(?i)(OK|retry)-",
                                                    "x*",
                                                    "-12345678-?"};
  const bool is_regex = random.draw_bool(0.5);
  const bool is_negated = random.draw_bool(0.3);
  std::vector<std::string> alternatives(random.draw_integer(1, 2));
  std::vector<std::shared_ptr<RE2>> regexes;
  for (std::string& alternative : alternatives) {
    alternative = random.draw_element(is_regex ? kRegexes : kTexts);
    regexes.push_back(std::make_shared<RE2>(is_regex ? alternative : RE2::QuoteMeta(alternative)));
  }
  return {fmt::format(" {}{} `{}`", is_negated ? '!' : '|', is_regex ? '~' : '=', fmt::join(alternatives, "` or `")),
          [=](const TestRow& row) {
            return is_negated != std::ranges::any_of(regexes, [&](const auto& regex) {
                     return RE2::PartialMatch(get_text(row), *regex);
                   });
          }};
}

Filter draw_log_query(SeededRandom& random) {
  std::vector<Filter> filters;
  std::string text = "{";
  for (uint64_t count = random.draw_index(3); count > 0; --count) {
    text += filters.emplace_back(draw_matcher(random)).text + (count > 1 ? "," : "");
  }
  text += '}';
  for (uint64_t count = random.draw_index(3); count > 0; --count) {
    // These stages change nothing, but keep later filters from running on columns.
    if (random.draw_bool(0.25)) text += random.draw_element({" | drop absent | drop x=`y`", " | decolorize"});
    text += random.draw_bool(0.5) ? filters.emplace_back(draw_line_filter(random)).text
                                  : " | " + filters.emplace_back(draw_label_filter(random, 2)).text;
  }
  return {text, [=](const TestRow& row) {
            return std::ranges::all_of(filters, [&](const Filter& filter) { return filter.matches(row); });
          }};
}

// Returns the field "number" of each matching row, in the order of a forward scan.
std::vector<std::string> find_expected_numbers(std::span<const TestRow> rows, const Filter& query, TimeRange range) {
  std::vector<const TestRow*> matches;
  for (const TestRow& row : rows) {
    if (range.contains(row.timestamp_ns, row.timestamp_ns) && query.matches(row)) matches.push_back(&row);
  }
  std::ranges::sort(matches, {}, [](const TestRow* row) {
    return std::tie(row->timestamp_ns, row->shard, row->block, row->service, row->input_index);
  });
  std::vector<std::string> numbers;
  numbers.reserve(matches.size());
  for (const TestRow* row : matches) numbers.push_back(row->fields[0].value);
  return numbers;
}

void append_numbers(std::vector<std::string>& numbers, const std::vector<ResultLine>& lines) {
  for (const ResultLine& line : lines) {
    numbers.push_back(std::to_string(boost::json::parse(line.text.get_view()).at("number").as_int64()));
  }
}

// Makes another replica answer from now on.
void change_replica(TestCluster& cluster) {
  for (const uint32_t index : {0, 1}) {
    cluster.get_node(index).refusal =
        cluster.random.draw_bool(0.5) ? std::optional(ErrorCode::kReplicaLost) : std::nullopt;
  }
}

struct CountQuery {
  Filter filter;
  std::set<std::string> names;
  int64_t start_ns = 0;
  int64_t end_ns = 0;
  int64_t step_ns = 0;
  int64_t range_ns = 0;
  int64_t offset_ns = 0;
  bool counts_bytes = false;
};

void check_counts(TestCluster& cluster, const CountQuery& query) {
  const MetricRequest request{
      fmt::format("sum by ({}) ({}_over_time({} [{}ns] offset {}ns))", fmt::join(query.names, ","),
                  query.counts_bytes ? "bytes" : "count", query.filter.text, query.range_ns, query.offset_ns),
      query.start_ns, query.end_ns, Duration(query.step_ns)};
  std::map<std::pair<std::string, uint32_t>, double> expected;
  for (const TestRow& row : cluster.get_rows()) {
    if (!query.filter.matches(row)) continue;
    std::string key;
    for (const std::string& name : query.names) append_key_label(key, name, get_label(row, name));
    for (uint32_t point = 0; query.start_ns + point * query.step_ns <= query.end_ns; ++point) {
      const int64_t age_ns = query.start_ns + point * query.step_ns - query.offset_ns - row.timestamp_ns;
      if (age_ns >= 0 && age_ns < query.range_ns)
        expected[{key, point}] += query.counts_bytes ? get_text(row).size() : 1;
    }
  }
  std::map<std::pair<std::string, uint32_t>, double> actual;
  const MetricResult result = *cluster.run_query(cluster.get_gateway().query_metric(request, {}));
  for (const Series& series : result.series) {
    for (const Sample& sample : series.samples) actual[{series.key, sample.point_index}] += sample.value;
  }
  ASSERT_EQ(actual, expected) << request.query;
}

class ReferenceTest : public testing::TestWithParam<uint64_t> {
 protected:
  ReferenceTest() { fill_cluster(cluster_, GetParam()); }

  int get_query_count() const { return GetParam() % 4 == 0 ? 10 : 60; }

  TestCluster cluster_{GetParam()};  // NOLINT(readability-identifier-naming)
};

TEST_P(ReferenceTest, PagesListEachMatchOnceAcrossMergesAndFailovers) {
  SeededRandom& random = cluster_.random;
  for (int index = 0; index < get_query_count(); ++index) {
    const Filter query = draw_log_query(random);
    LogScan scan{.query = query.text, .is_forward = random.draw_bool(0.5)};
    if (random.draw_bool(0.5)) {
      scan.time_range.min_ns = static_cast<int64_t>(random.draw_index(kTimeSpanNs));
      scan.time_range.max_ns = scan.time_range.min_ns + static_cast<int64_t>(random.draw_index(kTimeSpanNs));
    }
    std::vector<std::string> expected = find_expected_numbers(cluster_.get_rows(), query, scan.time_range);
    if (!scan.is_forward) std::ranges::reverse(expected);
    std::vector<std::string> actual;
    for (bool has_more = true; has_more;) {
      scan.limit = random.draw_integer(1, expected.size() / 3 + 2);
      const LogResult page = *cluster_.run_query(cluster_.get_gateway().query_logs(scan, {}));
      ASSERT_EQ(page.lines.size(), std::min<size_t>(scan.limit, expected.size() - actual.size())) << query.text;
      append_numbers(actual, page.lines);
      has_more = page.has_more;
      ASSERT_EQ(has_more, actual.size() < expected.size()) << query.text;
      if (has_more) scan.after = decode_page_cursor(encode_cursor(PageCursor{page.lines.back().key})).after;
      if (random.draw_bool(0.02)) cluster_.merge_random_parts();
      change_replica(cluster_);
    }
    ASSERT_EQ(actual, expected) << query.text;
  }
}

TEST_P(ReferenceTest, WindowsCountTheirRows) {
  SeededRandom& random = cluster_.random;
  Filter query;
  std::set<std::string> names;
  for (int index = 0; index < 4 * get_query_count(); ++index) {
    // A query that is repeated over other windows, or with more labels, meets the counts that it left in the cache.
    if (index % 4 == 0) std::tie(query, names) = std::pair(draw_log_query(random), std::set<std::string>());
    for (uint64_t count = random.draw_bool(0.4) ? random.draw_index(3) : 0; count > 0; --count) {
      names.insert(random.draw_element({"service", "level", "level", "detected_level", "host", "trace_id", "number"}));
    }
    const auto range_ns = random.draw_element<int64_t>({1, 7, 100, 250, 5000});
    const auto step_ns = random.draw_element<int64_t>({30, 100, 250, 5000});
    const auto offset_ns = random.draw_element<int64_t>({0, 0, 13});
    const bool counts_bytes = random.draw_bool(0.15);
    const auto start_ns = static_cast<int64_t>(random.draw_index(kTimeSpanNs));
    const int64_t end_ns = start_ns + static_cast<int64_t>(random.draw_index(kTimeSpanNs));
    ASSERT_NO_FATAL_FAILURE(
        check_counts(cluster_, {query, names, start_ns, end_ns, step_ns, range_ns, offset_ns, counts_bytes}));
    change_replica(cluster_);
  }
}

TEST_P(ReferenceTest, SlidingWindowsReuseOnlyEqualCutsOfAPart) {
  SeededRandom& random = cluster_.random;
  for (int index = 0; index < get_query_count() / 10; ++index) {
    const auto names = random.draw_element<std::set<std::string>>({{}, {"level"}, {"service"}, {"host"}});
    CountQuery query{draw_log_query(random), names};
    for (int round = 0; round < 30; ++round) {
      query.start_ns = 50 * static_cast<int64_t>(random.draw_index(10)) - 200;
      query.step_ns = random.draw_element<int64_t>({100, 200});
      query.range_ns = random.draw_element<int64_t>({50, 100, 150, 700});
      query.end_ns = query.start_ns + random.draw_element<int64_t>({0, 500, 2000, 2000});
      ASSERT_NO_FATAL_FAILURE(check_counts(cluster_, query));
      if (random.draw_bool(0.8)) continue;
      // The same window again, over a set of parts that has changed.
      insert_random_batch(cluster_, 150);
      ASSERT_NO_FATAL_FAILURE(check_counts(cluster_, query));
    }
  }
}

TEST_P(ReferenceTest, SlidingWindowOverOneLevelDecodesEachGranuleOnce) {
  SeededRandom& random = cluster_.random;
  const auto is_error = [](const TestRow& row) { return row.level == "error"; };
  const std::string excluded = cluster_.get_rows().front().service;
  const Filter filters[] = {{"{level=`error`}", is_error},
                            {fmt::format("{{level=`error`, service!=`{}`}}", excluded),
                             [&](const TestRow& row) { return is_error(row) && row.service != excluded; }}};
  for (const Filter& filter : filters) {
    const uint64_t& scanned_row_count = cluster_.get_node(0).context.statistics.scanned_row_count;
    const uint64_t first_row_count = scanned_row_count;
    for (int round = 0; round < 20; ++round) {
      const int64_t time_ns = random.draw_element(cluster_.get_rows()).timestamp_ns;
      ASSERT_NO_FATAL_FAILURE(check_counts(cluster_, {filter, {"service"}, time_ns, time_ns, 1, 700}));
    }
    // Larger clusters have granules with too many errors to cache.
    if (GetParam() % 4 != 0) EXPECT_LE(scanned_row_count - first_row_count, cluster_.get_rows().size());
  }
}

TEST_P(ReferenceTest, TailDeliversEachNewMatchOnce) {
  SeededRandom& random = cluster_.random;
  const Filter query = GetParam() % 2 == 0 ? Filter{"{}", [](const TestRow&) { return true; }} : draw_log_query(random);
  const size_t old_row_count = cluster_.get_rows().size();
  TailRequest request{.query = query.text, .wait = 1s};
  std::vector<std::string> actual;
  for (int round = 0;; ++round) {
    request.limit = random.draw_integer(1, 200);
    const TailResult result = *cluster_.run_query(cluster_.get_gateway().tail_logs(request));
    append_numbers(actual, result.lines);
    // A lost answer leaves the client with its old cursor.
    if (request.cursor && random.draw_bool(0.2)) {
      actual.resize(actual.size() - result.lines.size());
      continue;
    }
    request.cursor = decode_tail_cursor(encode_cursor(result.cursor));
    if (round < 20) insert_random_batch(cluster_, 300);
    if (round > 20 && result.lines.empty()) break;
    change_replica(cluster_);
  }
  std::vector<std::string> expected =
      find_expected_numbers(std::span(cluster_.get_rows()).subspan(old_row_count), query, {});
  std::ranges::sort(expected);
  std::ranges::sort(actual);
  EXPECT_EQ(actual, expected) << query.text;
}

class HistogramTest : public testing::TestWithParam<uint64_t> {};

TEST_P(HistogramTest, WindowsOnWholeSecondsReadNoGranule) {
  constexpr int64_t kSecondNs = 1'000'000'000;
  TestCluster cluster(GetParam());
  SeededRandom& random = cluster.random;
  const auto draw_seconds = [&](int64_t count) { return static_cast<int64_t>(random.draw_index(count)) * kSecondNs; };
  for (int batch = 0; batch < 12; ++batch) {
    std::vector<TestRow> rows(random.draw_integer(1, 3000));
    const int64_t base_ns = draw_seconds(100) - 50 * kSecondNs;
    for (TestRow& row : rows) {
      row = draw_row(random, 0, 0);
      row.timestamp_ns = base_ns + draw_seconds(20) + random.draw_element<int64_t>({-1, 0, 1, kSecondNs / 2});
      if (random.draw_bool(0.001)) row.timestamp_ns = random.draw_element({INT64_MIN / 2, INT64_MAX / 2});
    }
    cluster.insert_rows(std::move(rows));
    if (random.draw_bool(0.4)) cluster.merge_random_parts();
  }
  const std::vector<Filter> filters = {{"{}", [](const TestRow&) { return true; }},
                                       {"{service_name=~`.+`} | drop __error__", [](const TestRow&) { return true; }},
                                       {"{service!=``, level=~`error|warn`}", [](const TestRow& row) {
                                          return row.level == "error" || row.level == "warn";
                                        }}};
  for (const int64_t offset_ns : {int64_t{0}, int64_t{1}, kSecondNs / 2, kSecondNs - 1}) {
    for (int index = 0; index < 10; ++index) {
      const int64_t start_ns = draw_seconds(100) - 60 * kSecondNs;
      const auto names = random.draw_element<std::set<std::string>>({{}, {"level"}, {"detected_level", "level"}});
      ASSERT_NO_FATAL_FAILURE(
          check_counts(cluster, {random.draw_element(filters), names, start_ns, start_ns + draw_seconds(100),
                                 kSecondNs + draw_seconds(10), kSecondNs + draw_seconds(30), offset_ns}));
    }
    EXPECT_EQ(cluster.get_node(0).context.statistics.scanned_row_count == 0, offset_ns <= 1);
  }
}

// Few templates, as a real service has: the messages change slowly, so that some groups of granules lack a word.
void insert_busy_service(TestCluster& cluster, int batch_count, size_t batch_row_count) {
  SeededRandom& random = cluster.random;
  for (int batch = 0; batch < batch_count; ++batch) {
    std::vector<std::string> messages(random.draw_integer(1, 8));
    for (std::string& message : messages) {
      message = draw_row(random, 0, 0).message;
      if (random.draw_bool(0.1)) message += std::string(600, 'x') + "\n\tat " + random.draw_element(kWords);
    }
    std::vector<TestRow> rows(batch_row_count);
    uint64_t number = cluster.get_rows().size();
    for (TestRow& row : rows) {
      row = {(batch * kTimeSpanNs / batch_count) + static_cast<int64_t>(random.draw_index(kTimeSpanNs / batch_count)),
             random.draw_bool(0.99) ? kServices[0] : random.draw_element(kServices),
             random.draw_element(kLevels),
             random.draw_element(messages) + (random.draw_bool(0.2) ? std::to_string(random.draw_index(400)) : ""),
             {{"number", std::to_string(number++), FieldType::kJson}}};
      if (row.message.empty()) row.fields.push_back({"message", ""});
    }
    cluster.insert_rows(std::move(rows));
    if (random.draw_bool(0.2)) cluster.merge_random_parts();
  }
}

Filter draw_search(SeededRandom& random, const Filter& selector) {
  std::vector<Filter> filters = {selector, draw_line_filter(random)};
  if (random.draw_bool(0.3)) filters.push_back(draw_line_filter(random));
  if (random.draw_bool(0.3)) {
    filters.push_back({" | level!=`info`", [](const TestRow& row) { return row.level != "info"; }});
  }
  std::string text;
  for (const Filter& filter : filters) text += filter.text;
  return {text, [=](const TestRow& row) {
            return std::ranges::all_of(filters, [&](const Filter& filter) { return filter.matches(row); });
          }};
}

const Filter kBusySelector{"{service=`api`}", [](const TestRow& row) { return row.service == "api"; }};

class FragmentCountTest : public testing::TestWithParam<uint64_t> {};

TEST_P(FragmentCountTest, RollupsCountTheSameRowsAsGranules) {
  TestCluster cluster(GetParam(), {.count_cache_bytes = GetParam() % 2 == 0 ? 0 : QueryOptions().count_cache_bytes});
  SeededRandom& random = cluster.random;
  insert_busy_service(cluster, 4, 30'000);
  for (int index = 0; index < 20; ++index) {
    const auto names =
        random.draw_element<std::set<std::string>>({{}, {"level"}, {"service", "detected_level"}, {"host"}});
    const auto range_ns = random.draw_element<int64_t>({300, 700, 1000});
    const int64_t start_ns = kTimeSpanNs - static_cast<int64_t>(random.draw_index(100));
    ASSERT_NO_FATAL_FAILURE(check_counts(
        cluster, {draw_search(random, kBusySelector), names, start_ns - range_ns, start_ns, range_ns, range_ns}));
    cluster.clock.run_for(3s);
  }
}

TEST(FragmentSearchTest, NewSubstringsReadFewGranules) {
  TestCluster cluster;
  insert_busy_service(cluster, 2, 320'000);
  cluster.merge_all_parts();
  const std::vector<Filter> selectors = {kBusySelector,
                                         {"{service!=`db`}", [](const TestRow& row) { return row.service != "db"; }},
                                         {"{service!=`api`}", [](const TestRow& row) { return row.service != "api"; }}};
  const uint64_t& scanned_row_count = cluster.get_node(0).context.statistics.scanned_row_count;
  for (const Filter& selector : selectors) {
    for (const std::string word : {"timeout", "retry", "xx\n\tat"}) {
      const uint64_t old_row_count = scanned_row_count;
      const Filter search{fmt::format("{} |= `{}`", selector.text, word), [&](const TestRow& row) {
                            return selector.matches(row) && get_text(row).find(word) != std::string::npos;
                          }};
      ASSERT_NO_FATAL_FAILURE(check_counts(cluster, {search, {"level"}, kTimeSpanNs, kTimeSpanNs, 1, 5000}));
      EXPECT_LT(scanned_row_count - old_row_count, cluster.get_rows().size() / 4) << search.text;
    }
  }
}

TEST(FragmentSearchTest, LogQuerySkipsGroupsWithoutTheSubstring) {
  TestCluster cluster;
  std::vector<TestRow> rows(1'000'000);
  for (size_t index = 0; index < rows.size(); ++index) {
    rows[index] = {static_cast<int64_t>(index), "api", "info", index == 70'000 ? "panic" : "ok"};
  }
  cluster.insert_rows(std::move(rows));
  cluster.merge_all_parts();
  const uint64_t& scanned_row_count = cluster.get_node(0).context.statistics.scanned_row_count;
  for (const bool is_forward : {false, true}) {
    for (const auto& [word, line_count] : {std::pair("panic", 1), std::pair("absent", 0)}) {
      const LogScan scan{
          .query = fmt::format("{{service=`api`}} |= `{}`", word), .is_forward = is_forward, .limit = 10};
      const uint64_t old_row_count = scanned_row_count;
      EXPECT_EQ((*cluster.run_query(cluster.get_gateway().query_logs(scan, {}))).lines.size(), line_count);
      if (line_count == 0) EXPECT_LT(scanned_row_count - old_row_count, 600'000);
    }
  }
}

INSTANTIATE_TEST_SUITE_P(Seeds, FragmentCountTest, testing::Range<uint64_t>(1, 7));
INSTANTIATE_TEST_SUITE_P(Seeds, HistogramTest, testing::Range<uint64_t>(1, 5));
INSTANTIATE_TEST_SUITE_P(Seeds, ReferenceTest, testing::Range<uint64_t>(1, 13));

}  // namespace
}  // namespace wintrail
