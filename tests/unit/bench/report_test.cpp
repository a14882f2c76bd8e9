#include "bench/report.h"

#include <gtest/gtest.h>

#include <boost/json.hpp>

#include "bench/clock.h"
#include "bench/cpu_sampler.h"
#include "common/result.h"

namespace wintrail::bench {
namespace {

constexpr int64_t kStartNs = 1'800'000'000 * kSecondNs;

// 1,000 lines in each of 200 seconds.
Measurements make_run(Duration latency, Series series = Series::kInsert) {
  Recorder recorder;
  for (int64_t second = 0; second < 200; ++second) {
    const int64_t due_ns = kStartNs + (second * kSecondNs);
    recorder.record_latency(series, due_ns, due_ns + latency.count());
    recorder.record_acknowledgement(1000, 250'000, due_ns + latency.count());
  }
  Measurements run = recorder.access_measurements([](const Measurements& measurements) { return measurements; });
  run.start_ns = kStartNs;
  run.end_ns = run.load_end_ns = kStartNs + (200 * kSecondNs);
  return run;
}

Verdict get_verdict(const Measurements& run, std::string_view name) {
  const Report report(run);
  return std::ranges::find(report.limits, name, &LimitCheck::name)->verdict;
}

TEST(HistogramTest, QuantilesAreRoundedUpSlightly) {
  Histogram histogram;
  for (int latency_ms = 1; latency_ms <= 1000; ++latency_ms) histogram.add_latency(latency_ms * 1ms, 10);
  EXPECT_GE(histogram.get_quantile_ms(0.99), 990);
  EXPECT_LE(histogram.get_quantile_ms(0.99), 992);
  EXPECT_EQ(histogram.get_quantile_ms(1), 1000);
}

TEST(ReportTest, MergesGeneratorsAndSamplersThroughJson) {
  Measurements sampler;
  sampler.cpu_samples["machine"] = {{kStartNs - (100 * kSecondNs), {{"wintrail", 0}}},
                                    {kStartNs + (300 * kSecondNs), {{"wintrail", 8}}}};
  Measurements merged;
  for (const Measurements& part : {make_run(100ms), sampler, make_run(1300ms), sampler}) {
    merged.merge_from(convert_to_measurements(boost::json::parse(boost::json::serialize(convert_to_json(part)))));
  }
  const boost::json::value report = Report(merged).convert_to_json();
  EXPECT_DOUBLE_EQ(report.at_pointer("/figures/lines_per_second").as_double(), 2000);
  EXPECT_DOUBLE_EQ(report.at_pointer("/figures/lines_per_cpu_second").as_double(), 100'000);
  EXPECT_DOUBLE_EQ(report.at_pointer("/timeline/5/latencies/insert/max_ms").as_double(), 1300);
  EXPECT_EQ(report.at_pointer("/limits/insert_p99/passed"), false);
  EXPECT_EQ(report.at_pointer("/limits/insert_max/passed"), true);
}

TEST(ReportTest, WindowSelectsLatenciesLinesAndCpuTime) {
  Measurements run = make_run(100ms);
  run.timeline.at(kStartNs / kSecondNs).latencies[Series::kInsert].add_latency(9s, 10);
  run.cpu_samples["machine"] = {{kStartNs, {{"wintrail", 0}}},
                                {kStartNs + (50 * kSecondNs), {{"wintrail", 100}}},
                                {kStartNs + (200 * kSecondNs), {{"wintrail", 103}}}};
  run.restrict_to_window(50s, 150s);
  const boost::json::value report = Report(run).convert_to_json();
  EXPECT_EQ(report.at_pointer("/counters/acknowledged_lines"), 100'000);
  EXPECT_DOUBLE_EQ(report.at_pointer("/figures/input_bytes_per_line").as_double(), 250);
  EXPECT_DOUBLE_EQ(report.at_pointer("/figures/lines_per_cpu_second").as_double(), 50'000);
  EXPECT_DOUBLE_EQ(report.at_pointer("/latencies/insert/max_ms").as_double(), 100);
  EXPECT_THROW(run.restrict_to_window(100s, Duration::max()), Failure);
}

TEST(ReportTest, FailedGatewaysAreExcusedOnlyWhenFaultsWereAnnounced) {
  Measurements run = make_run(100ms);
  run.merge_from(make_run(3s, Series::kInsertGatewayFailed));
  EXPECT_EQ(get_verdict(run, "insert_max"), Verdict::kFail);
  run.has_faults = true;
  EXPECT_EQ(get_verdict(run, "insert_max"), Verdict::kPass);
}

TEST(ReportTest, PartCountMustLevelOff) {
  for (const bool has_merges : {false, true}) {
    Measurements run = make_run(100ms);
    for (uint64_t second = 0; second <= 200; second += 5) {
      run.storage_samples.push_back({.time_ns = kStartNs + static_cast<int64_t>(second * kSecondNs),
                                     .part_count = has_merges ? (second / 25) + (second % 25) : second,
                                     .log_entry_count = second});
    }
    EXPECT_EQ(get_verdict(run, "part_growth"), has_merges ? Verdict::kPass : Verdict::kFail);
  }
}

TEST(CpuSamplerTest, ParsesAStatusWithParenthesesInTheName) {
  const std::optional<ProcessStatus> status =
      parse_process_status("7 (a) b) S 1 42 7 0 -1 4194560 10 0 0 0 300 25 0 0 20 0 9 0 5555 1000000 77 1844");
  ASSERT_TRUE(status);
  EXPECT_EQ(status->name, "a) b");
  EXPECT_EQ(status->group, 42);
  EXPECT_EQ(status->cpu_ticks, 325);
  EXPECT_EQ(status->start_tick, 5555);
  EXPECT_EQ(status->resident_pages, 77);
  EXPECT_FALSE(parse_process_status("7 (a) S 1"));
}

}  // namespace
}  // namespace wintrail::bench
