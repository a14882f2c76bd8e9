#include "bench/report.h"

#include <algorithm>
#include <boost/json/value_from.hpp>
#include <cmath>

#include "bench/clock.h"
#include "bench/files.h"
#include "common/result.h"
#include "common/units.h"

namespace wintrail::bench {
namespace {

namespace json = boost::json;

constexpr std::array<std::string_view, 3> kVerdictNames = {"pass", "FAIL", "not measured"};
// Part counts rise and fall with each round of merges, so a shorter run shows no trend.
constexpr int64_t kMinStabilityPeriodNs = 55 * kSecondNs;
constexpr Duration kMaxInsertLatency = 2500ms;

double divide(double dividend, double divisor) { return divisor > 0 ? dividend / divisor : 0; }

// Interpolates between the samples around `time_ns`.
double get_cpu_seconds(const std::vector<CpuSample>& samples, const std::string& role, int64_t time_ns) {
  const auto get_value = [&role](const CpuSample& sample) {
    const auto found = sample.cpu_seconds.find(role);
    return found == sample.cpu_seconds.end() ? 0 : found->second;
  };
  const auto next = std::ranges::lower_bound(samples, time_ns, {}, &CpuSample::time_ns);
  if (next == samples.begin()) return get_value(*next);
  const CpuSample& previous = *(next - 1);
  if (next == samples.end()) return get_value(previous);
  const double fraction = divide(time_ns - previous.time_ns, next->time_ns - previous.time_ns);
  return std::lerp(get_value(previous), get_value(*next), fraction);
}

std::map<std::string, double> sum_cpu_seconds(const Measurements& run, int64_t start_ns, int64_t end_ns) {
  std::map<std::string, double> by_role;
  for (const auto& [sampler, samples] : run.cpu_samples) {
    if (samples.empty()) continue;
    for (const auto& [role, seconds] : samples.back().cpu_seconds) {
      by_role[role] += get_cpu_seconds(samples, role, end_ns) - get_cpu_seconds(samples, role, start_ns);
    }
  }
  return by_role;
}

double sum_values(const std::map<std::string, double>& values) {
  double total = 0;
  for (const auto& [name, value] : values) total += value;
  return total;
}

// A cluster that falls behind takes longer than the schedule, and its rate must show that.
double get_load_seconds(const Measurements& run) {
  int64_t end_ns = run.load_end_ns;
  for (const auto& [second, entry] : run.timeline) {
    if (entry.acknowledged_line_count > 0) end_ns = std::max(end_ns, (second * kSecondNs) - kMaxInsertLatency.count());
  }
  return convert_to_seconds(Duration(end_ns - run.start_ns));
}

LimitCheck make_check(std::string name, std::string description, double value, double limit, std::string unit,
                      bool is_measured) {
  const Verdict verdict = value <= limit ? Verdict::kPass : Verdict::kFail;
  return {std::move(name), std::move(description), value,
          limit,           std::move(unit),        is_measured ? verdict : Verdict::kNotMeasured};
}

// Holds the slowest of `selection` to the limit, so that a frequent query cannot hide a rare one.
LimitCheck check_query_latency(const Measurements& run, std::string name, std::string description,
                               std::initializer_list<Series> selection, double limit_ms) {
  double worst_ms = 0;
  for (const Series series : selection)
    worst_ms = std::max(worst_ms, run.get_latencies({series}).get_quantile_ms(0.99));
  return make_check(std::move(name), std::move(description), worst_ms, limit_ms, "ms",
                    run.get_latencies(selection).get_count() > 0);
}

// Compares the growth of the part count over the second half of the load with the number of parts inserted in it.
// Without merges the ratio is 100%.
LimitCheck check_part_growth(const Measurements& run) {
  const int64_t middle_ns = (run.start_ns + run.load_end_ns) / 2;
  std::vector<StorageSample> samples;
  std::ranges::copy_if(run.storage_samples, std::back_inserter(samples), [&](const StorageSample& sample) {
    return sample.time_ns >= middle_ns && sample.time_ns <= run.load_end_ns;
  });
  const bool is_measured =
      !samples.empty() && samples.back().time_ns - samples.front().time_ns >= kMinStabilityPeriodNs;
  double growth = 0;
  if (is_measured) {
    // The troughs of the first and the second half, which do not depend on the phase of the merges.
    const auto get_backlog = [](const StorageSample& sample) { return sample.part_count + sample.pending_part_count; };
    const auto middle = samples.begin() + (samples.size() / 2);
    const double before = get_backlog(*std::ranges::min_element(samples.begin(), middle, {}, get_backlog));
    const double after = get_backlog(*std::ranges::min_element(middle, samples.end(), {}, get_backlog));
    growth = divide(after - before, middle->log_entry_count - samples.front().log_entry_count);
  }
  return make_check("part_growth", "Part count growth, of parts inserted", 100 * growth, 10, "%", is_measured);
}

std::vector<LimitCheck> check_limits(const Measurements& run) {
  // Unless faults were announced, a gateway that stopped answering is the cluster's own failure.
  const Histogram inserts = run.has_faults ? run.get_latencies({Series::kInsert})
                                           : run.get_latencies({Series::kInsert, Series::kInsertGatewayFailed});
  const bool has_inserts = inserts.get_count() > 0;
  const uint64_t failed_query_count = run.get_counter(Counter::kFailedQueries);
  return {
      make_check("lost_or_duplicated", "Lines lost or duplicated",
                 run.get_counter(Counter::kLostLines) + run.get_counter(Counter::kDuplicatedLines), 0, "",
                 run.get_counter(Counter::kAuditedLines) > 0),
      make_check("wrong_answers", "Wrong answers", run.get_counter(Counter::kWrongAnswers), 0, "", true),
      make_check("unacknowledged", "Lines never acknowledged", run.get_counter(Counter::kUnacknowledgedLines), 0, "",
                 true),
      make_check("insert_p99", "Acknowledgement p99, without faults", inserts.get_quantile_ms(0.99), 1200, "ms",
                 has_inserts && !run.has_faults),
      make_check("insert_max", "Acknowledgement maximum", inserts.get_quantile_ms(1), kMaxInsertLatency / 1ms, "ms",
                 has_inserts),
      check_query_latency(run, "newest_p99", "Newest-N query p99", {Series::kNewestLines}, 50),
      check_query_latency(run, "one_service_p99", "One service's aggregation or search p99",
                          {Series::kNewestErrors, Series::kLevelCounts, Series::kSubstringCount, Series::kErrorsByHost,
                           Series::kStatusByRoute, Series::kCustomerLines, Series::kPercentile},
                          1000),
      check_query_latency(run, "cross_service_p99", "Cross-service aggregation or lookup p99",
                          {Series::kTopErrors, Series::kIdLookup, Series::kTopStatuses, Series::kFullScan}, 1000),
      make_check("failed_queries", "Failed queries", failed_query_count, 0, "",
                 failed_query_count + run.get_counter(Counter::kCheckedAnswers) > 0),
      check_part_growth(run),
  };
}

json::object summarize_latencies(const Latencies& latencies) {
  json::object summaries;
  for (const auto& [series, histogram] : latencies) {
    summaries[kSeriesNames[static_cast<size_t>(series)]] = {{"count", histogram.get_count()},
                                                            {"p50_ms", histogram.get_quantile_ms(0.5)},
                                                            {"p99_ms", histogram.get_quantile_ms(0.99)},
                                                            {"max_ms", histogram.get_quantile_ms(1)}};
  }
  return summaries;
}

json::array summarize_timeline(const Measurements& run) {
  json::array timeline;
  for (const auto& [second, entry] : run.timeline) {
    timeline.push_back(
        {{"second", second - (run.start_ns / kSecondNs)},
         {"unix_time", second},
         {"acknowledged_lines", entry.acknowledged_line_count},
         {"server_cores", sum_values(sum_cpu_seconds(run, second * kSecondNs, (second + 1) * kSecondNs))},
         {"latencies", summarize_latencies(entry.latencies)}});
  }
  return timeline;
}

json::object summarize_figures(const Report& report) {
  const Measurements& run = report.measurements;
  const double line_count = run.get_counter(Counter::kAcknowledgedLines);
  const double megabytes = run.get_counter(Counter::kAcknowledgedBytes) / 1e6;
  const StorageSample storage = run.storage_samples.empty() ? StorageSample{} : run.storage_samples.back();
  return {{"load_seconds", report.load_seconds},
          {"lines_per_second", divide(line_count, report.load_seconds)},
          {"megabytes_per_second", divide(megabytes, report.load_seconds)},
          {"input_bytes_per_line", divide(megabytes * 1e6, line_count)},
          {"server_cpu_seconds", report.total_server_cpu_seconds},
          {"lines_per_cpu_second", divide(line_count, report.total_server_cpu_seconds)},
          {"megabytes_per_cpu_second", divide(megabytes, report.total_server_cpu_seconds)},
          {"max_node_resident_bytes", report.max_resident_bytes},
          {"stored_bytes_per_line", divide(storage.byte_count, storage.row_count)},
          {"parts_per_shard", divide(storage.part_count, storage.shard_count)},
          {"pending_parts", storage.pending_part_count},
          {"generator_cpu_seconds", run.generator_cpu_seconds}};
}

void append_figures(std::string& text, const Report& report) {
  const json::object figures = summarize_figures(report);
  const auto get_figure = [&figures](std::string_view name) { return figures.at(name).to_number<double>(); };
  const Measurements& run = report.measurements;
  text += fmt::format("Acknowledged    {} lines of {:.0f} B in {:.1f} s: {:.0f} lines/s, {:.1f} MB/s\n",
                      run.get_counter(Counter::kAcknowledgedLines), get_figure("input_bytes_per_line"),
                      report.load_seconds, get_figure("lines_per_second"), get_figure("megabytes_per_second"));
  if (report.total_server_cpu_seconds > 0) {
    text += fmt::format("Efficiency      {:.0f} lines and {:.1f} MB per server CPU-second\nServer CPU      {:.1f} s",
                        get_figure("lines_per_cpu_second"), get_figure("megabytes_per_cpu_second"),
                        report.total_server_cpu_seconds);
    for (const auto& [role, seconds] : report.server_cpu_seconds) text += fmt::format(", {} {:.1f} s", role, seconds);
    text += fmt::format("; largest node {} resident\n", format_byte_count(report.max_resident_bytes));
  }
  if (!run.storage_samples.empty()) {
    text +=
        fmt::format("Storage         {:.2f} bytes per line per replica, {:.1f} parts per shard, {} pending\n",
                    get_figure("stored_bytes_per_line"), get_figure("parts_per_shard"), get_figure("pending_parts"));
  }
  text += fmt::format("Checked         {} answers; audited {} lines by count and {} by content\n",
                      run.get_counter(Counter::kCheckedAnswers), run.get_counter(Counter::kAuditedLines),
                      run.get_counter(Counter::kAuditedSamples));
  text += fmt::format("Retries         {}, of which {} after a 503; {} lines deduplicated\n",
                      run.get_counter(Counter::kRetries), run.get_counter(Counter::kRefusals),
                      run.get_counter(Counter::kDeduplicatedLines));
  text += fmt::format("Generator CPU   {:.1f} s\n", run.generator_cpu_seconds);
  if (const uint64_t count = run.get_counter(Counter::kUncheckedLines); count > 0) {
    text += fmt::format("Unchecked       {} lines lack a timestamp, service or message, so duplicates go unnoticed\n",
                        count);
  }
}

}  // namespace

Report::Report(Measurements run)
    : measurements(std::move(run)),
      load_seconds(get_load_seconds(measurements)),
      server_cpu_seconds(sum_cpu_seconds(measurements, measurements.start_ns, measurements.end_ns)),
      total_server_cpu_seconds(sum_values(server_cpu_seconds)),
      limits(check_limits(measurements)) {
  for (const auto& [sampler, samples] : measurements.cpu_samples) {
    for (const CpuSample& sample : samples)
      max_resident_bytes = std::max(max_resident_bytes, sample.max_resident_bytes);
  }
}

bool Report::is_correct() const { return measurements.get_counter(Counter::kWrongAnswers) == 0; }

bool Report::is_verified() const {
  return measurements.get_counter(Counter::kAcknowledgedLines) > 0 &&
         measurements.get_counter(Counter::kFailedAudits) == 0;
}

bool Report::meets_limits() const { return std::ranges::count(limits, Verdict::kFail, &LimitCheck::verdict) == 0; }

std::string Report::format_text() const {
  std::string text;
  append_figures(text, *this);
  text += fmt::format("\n{:<24}{:>10}{:>10}{:>10}{:>10}\n", "Latency in ms", "count", "p50", "p99", "max");
  for (const auto& [series, histogram] : measurements.latencies) {
    text += fmt::format("{:<24}{:>10}{:>10.1f}{:>10.1f}{:>10.1f}\n", kSeriesNames[static_cast<size_t>(series)],
                        histogram.get_count(), histogram.get_quantile_ms(0.5), histogram.get_quantile_ms(0.99),
                        histogram.get_quantile_ms(1));
  }
  text += fmt::format("\n{:<42}{:>10}{:>12}\n", "Condition", "value", "limit");
  for (const LimitCheck& check : limits) {
    const std::string value = check.verdict == Verdict::kNotMeasured ? "-" : fmt::format("{:.0f}", check.value);
    text += fmt::format("{:<42}{:>10}{:>12} {:<3} {}\n", check.description, value, check.limit, check.unit,
                        kVerdictNames[static_cast<size_t>(check.verdict)]);
  }
  if (!measurements.problems.empty()) text += '\n';
  for (const std::string& problem : measurements.problems) text += fmt::format("{:.400}\n", problem);
  if (!is_verified()) text += "\nThe run is not verified: nothing was acknowledged, or the audit got no answer.\n";
  return text;
}

json::value Report::convert_to_json() const {
  json::object counters;
  for (size_t index = 0; index < kCounterNames.size(); ++index)
    counters[kCounterNames[index]] = measurements.counters[index];
  json::object checks;
  for (const LimitCheck& check : limits) {
    const json::value passed =
        check.verdict == Verdict::kNotMeasured ? json::value() : json::value(check.verdict == Verdict::kPass);
    checks[check.name] = {{"value", check.value}, {"limit", check.limit}, {"unit", check.unit}, {"passed", passed}};
  }
  return {{"correct", is_correct()},
          {"verified", is_verified()},
          {"meets_limits", meets_limits()},
          {"figures", summarize_figures(*this)},
          {"server_cpu_seconds", json::value_from(server_cpu_seconds)},
          {"limits", std::move(checks)},
          {"counters", std::move(counters)},
          {"latencies", summarize_latencies(measurements.latencies)},
          {"problems", json::value_from(measurements.problems)},
          {"timeline", summarize_timeline(measurements)},
          {"measurements", bench::convert_to_json(measurements)}};
}

Measurements read_report_file(const std::string& path) {
  const json::value report = read_json_file(path);
  const json::value* measurements = report.is_object() ? report.get_object().if_contains("measurements") : nullptr;
  if (measurements == nullptr) throw_failure(ErrorCode::kBadRequest, "{} is not a wintrail-bench report", path);
  return convert_to_measurements(*measurements);
}

}  // namespace wintrail::bench
