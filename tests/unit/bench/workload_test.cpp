#include "bench/workload.h"

#include <gtest/gtest.h>

#include <boost/json/parse.hpp>
#include <filesystem>
#include <fstream>

#include "bench/replay.h"
#include "bench/senders.h"

namespace wintrail::bench {
namespace {

Batch generate_batch(const Workload& workload, size_t line_count) {
  return *LineGenerator(workload, 1).take_batch({line_count, 1'800'000'000 * kSecondNs, 1'800'000'001 * kSecondNs});
}

TEST(WorkloadTest, RecordsDescribeTheLinesOfEveryShape) {
  const Workload workload(
      {.shape = LineShape::kMixed, .service_count = 500, .skew_fraction = 0.1, .service_prefix = "svc"});
  Ledger ledger;
  for (const Workload::Service& service : workload.get_services()) ledger.add_service(service.name);
  const Batch generated = generate_batch(workload, 5000);
  Batch parsed{.body = generated.body};
  LineParser(ledger).describe_batch(parsed);
  ASSERT_EQ(parsed.records.size(), 5000);
  const auto get_fields = [](const LineRecord& record) {
    return std::tuple(record.timestamp_ns, record.message_hash, record.service, record.level, record.search_term_bits);
  };
  EXPECT_TRUE(std::ranges::equal(parsed.records, generated.records, {}, get_fields, get_fields));
}

TEST(WorkloadTest, ShapesHaveTheirDocumentedSizes) {
  const auto estimate_size = [](LineShape shape) {
    return Workload({.shape = shape, .service_prefix = "abcde"}).estimate_line_size();
  };
  EXPECT_NEAR(estimate_size(LineShape::kStandard), 252, 8);
  EXPECT_NEAR(estimate_size(LineShape::kContainer), 500, 25);
  EXPECT_NEAR(estimate_size(LineShape::kNested), 2000, 200);
  EXPECT_NEAR(estimate_size(LineShape::kStackTrace), 3000, 500);
  EXPECT_NEAR(estimate_size(LineShape::kIncident), 450, 50);
}

TEST(WorkloadTest, TrafficFollowsTheZipfDistribution) {
  const Workload workload({.service_count = 1000});
  std::vector<int> counts(1001);
  Random random(1);
  for (int draw = 0; draw < 1'000'000; ++draw) ++counts[workload.draw_service(random)];
  const double busiest_count = 1'000'000 / 7.485;
  for (const int rank : {0, 1, 9, 99}) EXPECT_NEAR(counts[rank] * (rank + 1), busiest_count, busiest_count / 10);
  EXPECT_EQ(counts[workload.get_storm_service()], 0);
}

TEST(WorkloadTest, GeneratorsDivideTheServicesAndTheRate) {
  for (const ClientKind kind : {ClientKind::kAgents, ClientKind::kDirect, ClientKind::kOneLine, ClientKind::kLarge}) {
    std::set<std::string> names;
    size_t service_count = 0;
    for (uint32_t index = 0; index < 4; ++index) {
      const Workload workload({.service_count = 3000, .generator_index = index, .generator_count = 4});
      service_count += workload.get_storm_service();
      for (const Workload::Service& service : workload.get_services()) names.insert(service.name);
      double rate = 0;
      for (const SenderPlan& plan :
           plan_senders(apply_client_defaults({.kind = kind, .lines_per_second = 4e6}), workload)) {
        rate += plan.lines_per_second;
      }
      EXPECT_NEAR(rate, 1e6, 1e3);
    }
    EXPECT_EQ(service_count, 3000);
    EXPECT_EQ(names.size(), 3001);
  }
}

TEST(ReplayTest, SplitsInputsIntoBatchesAndCountsUncheckedLines) {
  const std::string path = fmt::format("{}replay-{}.ndjson", testing::TempDir(), getpid());
  const std::string text = generate_batch(Workload({.service_count = 10}), 10'000).body + "\r\nplain text";
  std::ofstream(path) << text;
  Ledger ledger;
  ReplaySource source(ledger, {.paths = {path, path}, .max_line_count = 300});
  size_t record_count = 0;
  size_t unchecked_count = 0;
  size_t byte_count = 0;
  while (!source.is_exhausted()) {
    const std::optional<Batch> batch = source.take_batch({});
    if (!batch) continue;
    EXPECT_LE(batch->get_line_count(), 300);
    record_count += batch->records.size();
    unchecked_count += batch->unchecked_line_count;
    byte_count += batch->body.size();
  }
  std::filesystem::remove(path);
  EXPECT_EQ(record_count, 20'000);
  EXPECT_EQ(unchecked_count, 2);
  EXPECT_EQ(byte_count, 2 * text.size());
  EXPECT_THROW(ReplaySource(ledger, {.paths = {path}}), Failure);
}

}  // namespace
}  // namespace wintrail::bench
