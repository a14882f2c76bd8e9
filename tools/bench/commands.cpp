#include "bench/commands.h"

#include <csignal>
#include <cstring>

#include "bench/files.h"
#include "bench/report.h"
#include "runtime/event_loop.h"

namespace wintrail::bench {
namespace {

Task<> write_cpu_samples(EventLoop& loop, CpuSampler sampler, const TimePoint& deadline, std::string json_path) {
  constexpr Duration kSampleInterval = 500ms;
  constexpr size_t kSamplesPerWrite = 10;
  Measurements measurements;
  // The start time keeps the samplers before and after a machine's restart apart.
  std::vector<CpuSample>& samples = measurements.cpu_samples[fmt::format("{}:{}", sampler.get_name(), get_now_ns())];
  for (bool is_last = false; !is_last;) {
    is_last = loop.get_time() >= deadline;
    samples.push_back(sampler.take_sample());
    if (is_last || samples.size() % kSamplesPerWrite == 1) {
      write_json_file(json_path, {{"measurements", convert_to_json(measurements)}});
    }
    if (!is_last) co_await sleep_for(loop, kSampleInterval);
  }
}

}  // namespace

ExitCode publish_report(Measurements measurements, const ReportOptions& options) {
  const Report report(std::move(measurements));
  fmt::print("{}", report.format_text());
  if (!options.json_path.empty()) write_json_file(options.json_path, report.convert_to_json());
  if (!report.is_correct()) return ExitCode::kFailure;
  if (!report.is_verified()) return ExitCode::kUnavailable;
  return options.enforces_limits && !report.meets_limits() ? ExitCode::kDegraded : ExitCode::kSuccess;
}

ExitCode merge_reports(const MergeOptions& merge, const ReportOptions& options) {
  Measurements merged;
  for (const std::string& path : merge.paths) merged.merge_from(read_report_file(path));
  if (merge.from > 0s || merge.until > 0s) {
    merged.restrict_to_window(merge.from, merge.until > 0s ? merge.until : Duration::max());
  }
  return publish_report(std::move(merged), options);
}

ExitCode sample_server_cpu(const CpuSamplerOptions& options, Duration duration, const std::string& json_path) {
  EventLoop loop;
  TimePoint deadline = loop.get_time() + duration;
  for (const int signal_number : {SIGINT, SIGTERM}) {
    loop.set_signal_handler(signal_number, [&] { deadline = loop.get_time(); });
  }
  loop.run_task(write_cpu_samples(loop, CpuSampler(options), deadline, json_path));
  return ExitCode::kSuccess;
}

ExitCode generate_lines(const GenerateOptions& options) {
  constexpr uint64_t kLinesPerWrite = 1000;
  const Workload workload(options.workload);
  LineGenerator generator(workload, options.seed);
  const auto get_offset_ns = [&](uint64_t line) {
    return static_cast<int64_t>(line / options.lines_per_second * kSecondNs);
  };
  const int64_t start_ns = options.start_ns != 0 ? options.start_ns : get_now_ns() - get_offset_ns(options.line_count);
  for (uint64_t first = 0; first < options.line_count; first += kLinesPerWrite) {
    const uint64_t end = std::min(first + kLinesPerWrite, options.line_count);
    const std::string body =
        generator.take_batch({end - first, start_ns + get_offset_ns(first), start_ns + get_offset_ns(end)})->body;
    if (std::fwrite(body.data(), 1, body.size(), stdout) == body.size() && std::fflush(stdout) == 0) continue;
    throw_failure(ErrorCode::kDiskFailure, "cannot write to standard output: {}", std::strerror(errno));
  }
  return ExitCode::kSuccess;
}

}  // namespace wintrail::bench
