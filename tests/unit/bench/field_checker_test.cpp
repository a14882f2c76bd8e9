// Each test computes an answer from the text of generated lines, changes it, and expects the checker to notice.
#include <gtest/gtest.h>

#include <boost/json.hpp>
#include <sstream>

#include "bench/checked_query.h"
#include "bench/workload.h"

namespace wintrail::bench {
namespace {

namespace json = boost::json;

constexpr Bucket kBucket = 30'000'000;
constexpr int64_t kNowNs = (kBucket * kBucketNs) - kSecondNs;

class FieldCheckerTest : public testing::Test {
 protected:
  FieldCheckerTest() {
    const Workload workload({.shape = LineShape::kRequest, .service_count = 1, .service_prefix = "svc"});
    ledger.add_service(workload.get_services()[0].name);
    const Batch batch = *LineGenerator(workload, 1).take_batch({10'001, kNowNs - kSecondNs, kNowNs});
    ledger.record_acknowledged(ledger.record_sent(batch, kNowNs), batch, kNowNs);
    std::istringstream body(batch.body);
    for (std::string line; std::getline(body, line);) lines.push_back(json::parse(line));
  }

  static bool is_accepted(const CheckedQuery& query, std::string_view label,
                          const std::map<std::string, double>& values) {
    json::array series;
    for (const auto& [name, value] : values) {
      json::array points;
      points.emplace_back(json::array{kBucket * 60.0, value});
      series.push_back({{"labels", json::object{{label, name}}}, {"values", points}});
    }
    return query.check_response(json::serialize(json::object{{"series", series}, {"positions", json::object()}}))
        .is_correct();
  }

  void check_error_counts(const CheckedQuery& query, std::string_view label) const {
    std::map<std::string, double> counts;
    for (const json::value& line : lines) {
      if (line.at("status").as_int64() >= 500) ++counts[std::string(line.at(label).as_string())];
    }
    EXPECT_TRUE(is_accepted(query, label, counts));
    ++counts.begin()->second;
    EXPECT_FALSE(is_accepted(query, label, counts));
    counts.begin()->second -= 2;
    EXPECT_FALSE(is_accepted(query, label, counts));
  }

  Ledger ledger;
  std::vector<json::value> lines;
};

TEST_F(FieldCheckerTest, ErrorsByHostMustBeExact) {
  check_error_counts(*make_errors_by_host_query(ledger, 0, kNowNs), "host");
}

TEST_F(FieldCheckerTest, StatusByRouteMustBeExact) {
  check_error_counts(*make_status_by_route_query(ledger, 0, kNowNs), "route");
}

TEST_F(FieldCheckerTest, PercentileMustHaveTheRightRank) {
  std::vector<double> durations;
  durations.reserve(lines.size());
  for (const json::value& line : lines) durations.push_back(line.at("duration_ms").to_number<double>());
  std::ranges::sort(durations);
  const auto query = make_percentile_query(ledger, 0, kNowNs);
  EXPECT_TRUE(is_accepted(*query, "service", {{"svc", durations[9900]}}));
  EXPECT_FALSE(is_accepted(*query, "service", {{"svc", durations[9860]}}));
  EXPECT_FALSE(is_accepted(*query, "service", {{"svc", durations[9940]}}));
  EXPECT_FALSE(is_accepted(*query, "service", {}));
}

}  // namespace
}  // namespace wintrail::bench
