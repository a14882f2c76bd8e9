// Shards' results merge in any order, and aggregations of very many series fit the default memory limit.

#include "query/count_merger.h"

#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include <map>
#include <random>
#include <set>

#include "query/metric/metric_evaluator.h"
#include "query/series_table.h"
#include "unit/query/test_cluster.h"

namespace wintrail {
namespace {

using Counts = std::map<std::pair<std::string, uint64_t>, uint64_t>;

constexpr int64_t kSecond = 1'000'000'000;

class CountMergerTest : public testing::Test {
 protected:
  static Counts read_counts(const CountMerger& merger) {
    Counts counts;
    std::set<std::string_view> keys;
    merger.visit_series([&](std::string_view key, std::span<const BucketEntry> entries) {
      EXPECT_TRUE(keys.insert(key).second) << key;
      for (const BucketEntry& entry : entries) counts[{std::string(key), entry.bucket}] += entry.count;
    });
    return counts;
  }

  QueryMemory::NodeTotal used_bytes_ = std::make_shared<std::atomic<uint64_t>>(0);
  QueryMemory memory_{{}, used_bytes_};
};

TEST_F(CountMergerTest, AnyTreeOfMergesGivesTheSum) {
  std::mt19937_64 random(1);
  const CountScan scan;
  for (int round = 0; round < 200; ++round) {
    Counts expected;
    std::vector<SharedBytes> results;
    const uint64_t bucket_count = uint64_t{1} << (random() % 2 == 0 ? random() % 8 : random() % 63);
    for (int shard = 0; shard < 6; ++shard) {
      SeriesTable table(memory_, kNeverCancelled);
      SeriesTable slice_table(memory_, kNeverCancelled);
      for (uint64_t remaining = random() % 500, bucket = 0; remaining > 0; --remaining) {
        const std::string key = std::to_string(random() % (1 + (random() % 20)));
        bucket = (random() % 4 == 0 ? random() : bucket + (random() % 2)) % bucket_count;
        const uint64_t count = random() % (uint64_t{1} << (random() % 40));
        slice_table.add_count(key, {bucket, count});
        expected[{key, bucket}] += count;
        if (remaining == 1 || random() % 100 == 0) table.add_table(slice_table);
      }
      results.push_back(encode_count_result(SharedBytes(table.encode_counts()), /*is_truncated=*/shard == 3));
    }
    while (results.size() > 1) {
      std::ranges::shuffle(results, random);
      CountMerger merger(scan, memory_, kNeverCancelled);
      for (int index = 0; index < 3 && !results.empty(); ++index, results.pop_back()) merger.add_result(results.back());
      results.push_back(merger.encode_result());
    }
    CountMerger total(scan, memory_, kNeverCancelled);
    total.add_result(results[0]);
    ASSERT_EQ(read_counts(total), expected) << round;
    ASSERT_TRUE(total.is_truncated());
  }
  EXPECT_EQ(*used_bytes_, 0);
}

// Several pairs of this many keys have equal 32-bit hashes.
TEST_F(CountMergerTest, KeysWithEqualHashesStayApart) {
  const CountScan scan;
  CountMerger merger(scan, memory_, kNeverCancelled);
  constexpr uint64_t kKeyCount = 300'000;
  for (const bool is_reversed : {false, true}) {
    SeriesTable table(memory_, kNeverCancelled);
    for (uint64_t index = 0; index < kKeyCount; ++index) {
      const uint64_t number = is_reversed ? kKeyCount - 1 - index : index;
      table.add_count(std::to_string(number), {0, number});
    }
    merger.add_result(encode_count_result(SharedBytes(table.encode_counts()), /*is_truncated=*/false));
  }
  const Counts counts = read_counts(merger);
  ASSERT_EQ(counts.size(), kKeyCount);
  for (const auto& [cell, count] : counts) ASSERT_EQ(count, 2 * std::stoull(cell.first));
}

TEST_F(CountMergerTest, MergingAndEvaluationStopOnceCancelled) {
  const MetricPlan plan = make_metric_plan({"topk(1, rate({}[1s]))", 0, 0});
  CancellationFlag is_cancelled = false;
  std::deque<CountMerger> results;
  CountMerger& merger = results.emplace_back(plan.scans[0], memory_, is_cancelled);
  SeriesTable table(memory_, is_cancelled);
  table.add_count("k=v\xff", {0, 1});
  const SharedBytes result = encode_count_result(SharedBytes(table.encode_counts()), /*is_truncated=*/false);
  merger.add_result(result);
  merger.add_result(result);
  is_cancelled = true;
  EXPECT_EQ(capture_failure([&] { table.encode_counts(); }).get_error().code, ErrorCode::kCancelled);
  EXPECT_EQ(capture_failure([&] { merger.encode_result(); }).get_error().code, ErrorCode::kCancelled);
  EXPECT_EQ(capture_failure([&] { evaluate_metric(plan, results, 1, memory_, is_cancelled); }).get_error().code,
            ErrorCode::kCancelled);
}

// Every service has lines in every step on each of six shards, which as rows would be too many for a test.
TEST_F(CountMergerTest, TopRatesOf30000ServicesOverAnHourFitTheMemoryLimit) {
  constexpr uint64_t kServiceCount = 30'000;
  constexpr uint64_t kShardCount = 6;
  constexpr uint64_t kBucketsPerWindow = 12;
  const MetricPlan plan = make_metric_plan({"topk(10, sum by (service) (rate({}[1m])))", 0, 3600 * kSecond, 5s});
  const uint64_t bucket_count = plan.point_count + kBucketsPerWindow - 1;
  // The ten last services are the busiest.
  const auto get_count = [](uint64_t service, uint64_t bucket) {
    return (service < kServiceCount - 10 ? 1 : 100) + ((service + (bucket * bucket)) % 7);
  };
  SeriesTable table(memory_, kNeverCancelled);
  for (uint64_t service = 0; service < kServiceCount; ++service) {
    const SeriesTable::SeriesId series = table.find_series(fmt::format("service=s{:05}\xff", service));
    for (uint64_t bucket = 0; bucket < bucket_count; ++bucket)
      table.add_count(series, {bucket, get_count(service, bucket)});
  }
  const SharedBytes result = encode_count_result(SharedBytes(table.encode_counts()), /*is_truncated=*/false);
  EXPECT_LT(result.size(), 1.05 * kServiceCount * bucket_count);
  table.clear();

  std::deque<CountMerger> results;
  results.emplace_back(plan.scans[0], memory_, kNeverCancelled);
  for (uint64_t shard = 0; shard < kShardCount; ++shard) results[0].add_result(result);
  EXPECT_LT(*used_bytes_, uint64_t{100} << 20);
  const std::vector<Series> series = evaluate_metric(plan, results, 10, memory_, kNeverCancelled);
  ASSERT_EQ(series.size(), 10);
  for (uint64_t service = kServiceCount - 10; const Series& member : series) {
    ASSERT_EQ(member.key, fmt::format("service=s{:05}\xff", service));
    ASSERT_EQ(member.samples.size(), plan.point_count);
    for (const auto [point_index, value] : member.samples) {
      uint64_t count = 0;
      for (uint64_t offset = 0; offset < kBucketsPerWindow; ++offset) count += get_count(service, point_index + offset);
      ASSERT_EQ(value, static_cast<double>(kShardCount * count) / 60);
    }
    ++service;
  }
}

TEST(SeriesLimitTest, TopOfAMillionUsersAnswersWithinTheDefaultLimits) {
  constexpr int kUserCount = 1'000'000;
  constexpr int kBlockCount = 8;
  TestCluster cluster;
  for (int block = 0; block < kBlockCount; ++block) {
    std::vector<TestRow> rows;
    const auto add_row = [&](int user) {
      rows.push_back({1 + (user % 1000), user % 2 == 0 ? "a" : "b", "", "m", {{"user_id", fmt::format("u{}", user)}}});
    };
    for (int user = block; user < kUserCount; user += kBlockCount) add_row(user);
    // No block alone shows that these lead.
    for (const int user : {7, 999'998}) add_row(user);
    for (int repeat = 0; repeat < 4; ++repeat) add_row(100 + block);
    if (block > 0) add_row(999'998);
    cluster.insert_rows(std::move(rows));
  }
  const auto run_query = [&](const std::string& query) {
    return cluster.run_query(cluster.get_gateway().query_metric({query, kSecond, kSecond}, {}));
  };
  const std::string counts = "sum by (user_id) (count_over_time({}[1s]))";
  const MetricResult top = *run_query("topk(3, " + counts + ")");
  std::vector<std::pair<std::string, double>> actual;
  actual.reserve(top.series.size());
  for (const Series& series : top.series) actual.emplace_back(series.key, series.samples.at(0).value);
  EXPECT_EQ(actual, (decltype(actual){{"user_id=u999998\xff", 16}, {"user_id=u7\xff", 9}, {"user_id=u100\xff", 5}}));
  EXPECT_EQ(run_query("count(" + counts + ")")->series.at(0).samples.at(0).value, kUserCount);
  EXPECT_THAT(run_query(counts).get_error().message, testing::HasSubstr("more than the limit of 200000 series"));
}

}  // namespace
}  // namespace wintrail
