// Each test builds a correct answer from what was sent, damages it in one way, and expects the checker to notice.
#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include <boost/json.hpp>

#include "bench/checked_query.h"
#include "bench/replay.h"
#include "common/timestamp.h"

namespace wintrail::bench {
namespace {

namespace json = boost::json;
using testing::HasSubstr;

constexpr Bucket kBucket = 30'000'000;
constexpr int64_t kStartNs = ((kBucket - 1) * kBucketNs) + kSecondNs;

json::object make_line(int index, std::string_view service = "api", std::string_view level = "info") {
  return {{"timestamp", format_rfc3339(kStartNs + index)},
          {"service", service},
          {"level", level},
          {"trace_id", fmt::format("{:032x}", index)},
          {"message", fmt::format("{} \"{}\"", level == "error" ? "timeout" : "request", index)}};
}

// Newest first.
json::array make_lines(int first, int end, std::string_view service = "api", std::string_view level = "info") {
  json::array lines;
  for (int index = end - 1; index >= first; --index) lines.push_back(make_line(index, service, level));
  return lines;
}

std::string make_log_answer(const json::array& lines) {
  return json::serialize(json::object{{"lines", lines}, {"positions", json::object()}});
}

std::string make_metric_answer(std::string_view label, const std::vector<std::pair<std::string, int>>& counts) {
  json::array series;
  for (const auto& [name, count] : counts) {
    json::array values;
    values.emplace_back(json::array{kBucket * 60.0, count});
    series.push_back({{"labels", json::object{{label, name}}}, {"values", values}});
  }
  return json::serialize(json::object{{"series", series}, {"positions", json::object()}});
}

class CheckerTest : public testing::Test {
 protected:
  explicit CheckerTest(LedgerOptions options = {}) : ledger_(options) {}

  std::pair<BatchId, Batch> send_lines(const json::array& lines) {
    Batch batch;
    for (const json::value& line : lines) batch.body += json::serialize(line) + "\n";
    LineParser(ledger_).describe_batch(batch);
    return {ledger_.record_sent(batch, ++now_ns_), batch};
  }
  void acknowledge_batch(const std::pair<BatchId, Batch>& sent) {
    ledger_.record_acknowledged(sent.first, sent.second, ++now_ns_);
  }
  void store_lines(const json::array& lines) { acknowledge_batch(send_lines(lines)); }
  std::unique_ptr<CheckedQuery> start_newest_query(LineFilter filter = LineFilter::kAll) {
    return make_newest_lines_query(ledger_, 0, filter, ++now_ns_);
  }

  Ledger ledger_;
  int64_t now_ns_ = kStartNs + kSecondNs;
};

TEST_F(CheckerTest, AcceptsTheNewestLines) {
  store_lines(make_lines(0, 250));
  const CheckResult result = start_newest_query()->check_response(make_log_answer(make_lines(150, 250)));
  EXPECT_EQ(result.problem, "");
  EXPECT_EQ(result.required_line_count, 99);
}

TEST_F(CheckerTest, DetectsALostLine) {
  store_lines(make_lines(0, 250));
  json::array lines = make_lines(149, 250);
  lines.erase(lines.begin() + 40);
  EXPECT_EQ(start_newest_query()->check_response(make_log_answer(lines)).missing_line_count, 1);
}

TEST_F(CheckerTest, DetectsAShortAnswer) {
  store_lines(make_lines(0, 50));
  EXPECT_EQ(start_newest_query()->check_response(make_log_answer(make_lines(1, 50))).missing_line_count, 1);
}

TEST_F(CheckerTest, DetectsAStaleAnswerAfterPruning) {
  for (int first = 0; first < 5000; first += 100, now_ns_ += kSecondNs) store_lines(make_lines(first, first + 100));
  EXPECT_LT(ledger_.get_sent_lines(0, LineFilter::kAll, 0, INT64_MAX, now_ns_).lines.size(), 1000);
  EXPECT_EQ(start_newest_query()->check_response(make_log_answer(make_lines(4900, 5000))).problem, "");
  EXPECT_EQ(start_newest_query()->check_response(make_log_answer(make_lines(4800, 4900))).missing_line_count, 100);
  EXPECT_GE(start_newest_query()->check_response(make_log_answer(make_lines(0, 100))).missing_line_count, 100);
}

TEST_F(CheckerTest, DetectsADuplicatedLineButAcceptsOneSentTwice) {
  store_lines(make_lines(0, 10));
  json::array lines = make_lines(0, 10);
  lines.insert(lines.begin(), make_line(9));
  EXPECT_EQ(start_newest_query()->check_response(make_log_answer(lines)).excess_line_count, 1);
  store_lines(make_lines(9, 10));
  EXPECT_EQ(start_newest_query()->check_response(make_log_answer(lines)).problem, "");
}

TEST_F(CheckerTest, DetectsAlteredMisorderedAndForeignLines) {
  store_lines(make_lines(0, 10));
  json::array altered = make_lines(0, 10);
  altered[3].as_object()["message"] = "other";
  EXPECT_EQ(start_newest_query()->check_response(make_log_answer(altered)).excess_line_count, 1);
  json::array misordered = make_lines(0, 10);
  std::swap(misordered[3], misordered[4]);
  EXPECT_THAT(start_newest_query()->check_response(make_log_answer(misordered)).problem, HasSubstr("out of order"));
  EXPECT_THAT(start_newest_query()->check_response(make_log_answer(make_lines(0, 10, "web"))).problem,
              HasSubstr("does not match"));
  EXPECT_THAT(start_newest_query()->check_response("{}").problem, HasSubstr("malformed"));
}

TEST_F(CheckerTest, LinesAcknowledgedDuringTheQueryAreOptional) {
  store_lines(make_lines(0, 10));
  const auto pending = send_lines(make_lines(10, 20));
  const auto query = start_newest_query();
  acknowledge_batch(pending);
  EXPECT_EQ(query->check_response(make_log_answer(make_lines(0, 10))).problem, "");
  EXPECT_EQ(query->check_response(make_log_answer(make_lines(0, 20))).problem, "");
  EXPECT_EQ(query->check_response(make_log_answer(make_lines(0, 21))).excess_line_count, 1);
}

TEST_F(CheckerTest, FilteredQueryExpectsOnlyMatchingErrors) {
  store_lines(make_lines(0, 5, "api", "error"));
  store_lines(make_lines(5, 500));
  const auto query = start_newest_query(LineFilter::kErrorsWithSearchTerm);
  EXPECT_EQ(query->check_response(make_log_answer(make_lines(0, 5, "api", "error"))).problem, "");
  EXPECT_EQ(query->check_response(make_log_answer({})).missing_line_count, 5);
}

TEST_F(CheckerTest, CountsLieBetweenAcknowledgedAndSent) {
  store_lines(make_lines(0, 10));
  store_lines(make_lines(10, 13, "api", "error"));
  const auto levels = make_level_counts_query(ledger_, 0, now_ns_);
  const auto substring = make_substring_count_query(ledger_, 0, 0, now_ns_);
  send_lines(make_lines(13, 15, "api", "error"));
  for (int count = 2; count <= 6; ++count) {
    const bool is_correct = count >= 3 && count <= 5;
    EXPECT_EQ(levels->check_response(make_metric_answer("level", {{"info", 10}, {"error", count}})).is_correct(),
              is_correct);
    EXPECT_EQ(substring->check_response(make_metric_answer("", {{"", count}})).is_correct(), is_correct);
  }
  EXPECT_FALSE(levels->check_response(make_metric_answer("level", {{"info", 9}, {"error", 4}})).is_correct());
}

TEST_F(CheckerTest, TopErrorsMustListTheBusiestServices) {
  std::vector<std::pair<std::string, int>> counts;
  for (int count = 11; count >= 1; --count) {
    counts.emplace_back(fmt::format("service-{}", count), count);
    store_lines(make_lines(0, count, counts.back().first, "error"));
  }
  const auto query = make_top_errors_query(ledger_, now_ns_);
  EXPECT_EQ(query->check_response(make_metric_answer("service", {counts.begin(), counts.end() - 1})).problem, "");
  EXPECT_THAT(query->check_response(make_metric_answer("service", {counts.begin() + 1, counts.end()})).problem,
              HasSubstr("service-11"));
  counts[9] = {"service-of-another-generator", 1000};
  EXPECT_EQ(query->check_response(make_metric_answer("service", {counts.begin(), counts.end() - 1})).problem, "");
}

TEST_F(CheckerTest, AuditCountsLostAndDuplicatedLines) {
  store_lines(make_lines(0, 10, "api"));
  store_lines(make_lines(0, 20, "web"));
  store_lines(make_lines(0, 5, "cron"));
  const auto audit = make_audit_query(ledger_, "{}", kBucket, now_ns_);
  EXPECT_EQ(audit->check_response(make_metric_answer("service", {{"api", 10}, {"web", 20}, {"cron", 5}})).problem, "");
  const CheckResult result = audit->check_response(make_metric_answer("service", {{"api", 9}, {"web", 23}}));
  EXPECT_EQ(result.required_line_count, 35);
  EXPECT_EQ(result.missing_line_count, 6);
  EXPECT_EQ(result.excess_line_count, 3);
}

TEST_F(CheckerTest, RefusedLinesMustNotBeStored) {
  ledger_.record_refused(send_lines(make_lines(0, 10)).second);
  const auto audit = make_audit_query(ledger_, "{}", kBucket, now_ns_);
  EXPECT_EQ(audit->check_response(make_metric_answer("service", {{"api", 10}})).excess_line_count, 10);
}

TEST_F(CheckerTest, SampledLineMustComeBackOnceWithEveryField) {
  store_lines(make_lines(7, 8));
  const std::string line = ledger_.get_sampled_lines(now_ns_).at(0);
  json::object altered = make_line(7);
  altered["extra"] = 1;
  for (const auto& query : {make_content_query(ledger_, line), make_id_lookup_query(ledger_, line)}) {
    EXPECT_EQ(query->check_response(make_log_answer(make_lines(7, 8))).problem, "");
    EXPECT_EQ(query->check_response(make_log_answer({})).missing_line_count, 1);
    EXPECT_EQ(query->check_response(make_log_answer(json::array(1, altered))).missing_line_count, 1);
    EXPECT_EQ(query->check_response(make_log_answer(json::array(2, make_line(7)))).excess_line_count, 1);
  }
}

TEST_F(CheckerTest, LookupOfAbsentIdMustReturnNothing) {
  store_lines(make_lines(7, 8));
  const auto lookup = make_id_lookup_query(ledger_, ledger_.get_sampled_lines(now_ns_).at(0));
  Random random(1);
  const auto query = make_absent_id_query(*lookup, random);
  EXPECT_NE(query->get_parameters().front(), lookup->get_parameters().front());
  EXPECT_EQ(query->get_parameters().front().second.size(), lookup->get_parameters().front().second.size());
  EXPECT_EQ(query->check_response(make_log_answer({})).problem, "");
  EXPECT_EQ(query->check_response(make_log_answer(make_lines(7, 8))).excess_line_count, 1);
}

class RetentionCheckerTest : public CheckerTest {
 protected:
  RetentionCheckerTest() : CheckerTest({.retention = 120s}) {}
};

TEST_F(RetentionCheckerTest, ExpiredLinesAreOptional) {
  store_lines(make_lines(0, 10));
  for (const bool has_expired : {false, true}) {
    now_ns_ += 60 * kSecondNs;
    const auto audit = make_audit_query(ledger_, "{}", kBucket, now_ns_);
    EXPECT_EQ(audit->check_response(make_metric_answer("service", {})).is_correct(), has_expired);
    EXPECT_EQ(start_newest_query()->check_response(make_log_answer({})).is_correct(), has_expired);
  }
}

TEST(BatchHistoryTest, BatchThatOutlivesItsSlotStaysUnacknowledged) {
  BatchHistory history(4);
  const BatchId pending = history.add_batch(1);
  const BatchId acknowledged = history.add_batch(1);
  history.acknowledge_batch(acknowledged, 2);
  for (int index = 0; index < 10; ++index) history.acknowledge_batch(history.add_batch(3), 4);
  EXPECT_FALSE(history.is_acknowledged_before(pending, 100));
  EXPECT_TRUE(history.is_acknowledged_before(acknowledged, 100));
}

TEST(LedgerTest, BucketsAreClosedOnTheRight) {
  EXPECT_EQ(get_bucket(kBucketNs), 1);
  EXPECT_EQ(get_bucket(kBucketNs + 1), 2);
  EXPECT_EQ(get_bucket(-1), 0);
  EXPECT_EQ(get_bucket(-kBucketNs), -1);
}

}  // namespace
}  // namespace wintrail::bench
