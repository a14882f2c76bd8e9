// Samples with equal timestamps have the order of their lines: by shard, block, service and input order.

#include <gtest/gtest.h>

#include "unit/query/test_cluster.h"

namespace wintrail {
namespace {

constexpr int64_t kSecondNs = 1'000'000'000;

// Returns the values of the only series.
std::vector<double> query_values(TestCluster& cluster, const std::string& query, int64_t start_ns, int64_t end_ns) {
  const MetricResult result =
      *cluster.run_query(cluster.get_gateway().query_metric({query, start_ns, end_ns, 10s}, {}));
  std::vector<double> values;
  EXPECT_EQ(result.series.size(), 1) << query;
  for (const Sample& sample : result.series.at(0).samples) values.push_back(sample.value);
  return values;
}

std::vector<TestRow> sort_rows(std::vector<TestRow> rows) {
  std::ranges::sort(rows, {}, [](const TestRow& row) {
    return std::tie(row.timestamp_ns, row.shard, row.block, row.service, row.input_index);
  });
  return rows;
}

class TiedSamplesTest : public testing::TestWithParam<uint64_t> {};

TEST_P(TiedSamplesTest, AggregationsFollowTheOrderOfLines) {
  TestCluster cluster(GetParam());
  SeededRandom& random = cluster.random;
  for (int batch = 0; batch < 12; ++batch) {
    std::vector<TestRow> rows(random.draw_element<size_t>({4, 4, 50, GetParam() % 4 == 0 ? 20'000U : 300U}));
    for (TestRow& row : rows) {
      // Columns do not parse a line with '=' in a value.
      row = {static_cast<int64_t>(random.draw_integer(1, 3)) * kSecondNs, random.draw_element({"a", "b", "c", "d"}), "",
             fmt::format("n={} path=/p{}", random.draw_index(100'000), random.draw_bool(0.2) ? "?q=1" : "")};
    }
    cluster.insert_rows(std::move(rows));
    if (random.draw_bool(0.5)) cluster.merge_random_parts();
    cluster.get_node(0).refusal = random.draw_bool(0.5) ? std::optional(ErrorCode::kReplicaLost) : std::nullopt;

    std::vector<double> values;
    double reset_total = 0;
    const std::vector<TestRow> lines = sort_rows(cluster.get_rows());
    for (const TestRow& row : lines) {
      const double value = std::stod(row.message.substr(2));
      reset_total += !values.empty() && value < values.back() ? values.back() : 0;
      values.push_back(value);
    }
    const auto query_value = [&](std::string_view format) {
      return query_values(cluster, fmt::format(fmt::runtime(format), "{} | logfmt"), 3 * kSecondNs, 3 * kSecondNs)
          .at(0);
    };
    ASSERT_EQ(query_value("first_over_time({} | unwrap n [5s]) by ()"), values.front());
    ASSERT_EQ(query_value("last_over_time({} | unwrap n [5s]) by ()"), values.back());
    if (lines.front().timestamp_ns != kSecondNs || lines.back().timestamp_ns != 3 * kSecondNs) continue;
    // The samples span the window but for 1 ns, so nothing is extrapolated.
    const double rate = (values.back() - values.front() + reset_total) / 2;
    ASSERT_NEAR(query_value("rate_counter({} | keep n | unwrap n [2000000001ns])"), rate, 1e-8 * rate);
  }
}

INSTANTIATE_TEST_SUITE_P(Seeds, TiedSamplesTest, testing::Range<uint64_t>(1, 9));

TEST(CounterWindowTest, ASampleBeforeTheWindowHasNoEffect) {
  for (const char* extreme : {"18446744073709551615", "+Inf", "NaN"}) {
    TestCluster cluster;
    std::vector<TestRow> rows;
    for (int64_t second = 1; second <= 40; ++second) {
      rows.push_back({second * kSecondNs, "a", "", "n=" + (second == 2 ? extreme : std::to_string(second % 13))});
    }
    cluster.insert_rows(std::move(rows));
    const std::string query = "rate_counter({} | logfmt | unwrap n [15s])";
    const std::vector<double> rates = query_values(cluster, query, 10 * kSecondNs, 40 * kSecondNs);
    for (const int64_t index : {1, 2, 3}) {
      const int64_t time_ns = (index + 1) * 10 * kSecondNs;
      EXPECT_EQ(rates.at(index), query_values(cluster, query, time_ns, time_ns).at(0)) << extreme;
    }
  }
}

}  // namespace
}  // namespace wintrail
