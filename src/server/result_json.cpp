#include "server/result_json.h"

#include "query/series_key.h"
#include "server/positions.h"

namespace wintrail {

void close_json_list(std::string& output, char bracket) {
  if (output.back() == ',') output.pop_back();
  output.push_back(bracket);
}

void append_labels_json(JsonFragments& output, std::string_view series_key) {
  std::string& buffer = output.get_buffer();
  buffer.push_back('{');
  visit_key_labels(series_key, [&](std::string_view name, std::string_view value) {
    output.add_string(name);
    buffer.push_back(':');
    output.add_string(value);
    buffer.push_back(',');
  });
  close_json_list(buffer, '}');
}

void append_point_time(std::string& output, const MetricRequest& request, const Sample& sample) {
  // The last step of a volume may be shorter than the others.
  const __int128_t time_ns =
      std::min<__int128_t>(request.start_ns + (__int128_t{request.step.count()} * sample.point_index), request.end_ns);
  const auto magnitude = static_cast<uint64_t>(time_ns < 0 ? -time_ns : time_ns);
  fmt::format_to(std::back_inserter(output), "{}{}.{:09}", time_ns < 0 ? "-" : "", magnitude / 1'000'000'000,
                 magnitude % 1'000'000'000);
  while (output.back() == '0' && output.end()[-2] != '.') output.pop_back();
}

std::string format_coverage(const Coverage& coverage, bool allows_partial) {
  std::string text = R"(,"positions":)" + format_positions_json(coverage.positions);
  if (allows_partial) text += fmt::format(R"(,"missing_shards":[{}])", fmt::join(coverage.missing_shards, ","));
  return text + '}';
}

std::string format_statistics(const Coverage& coverage) {
  const ScanStatistics& statistics = coverage.statistics;
  return fmt::format(R"(,"statistics":{{"seconds":{:.6f},"scanned_lines":{},"scanned_bytes":{},"matched_lines":{}}})",
                     std::chrono::duration<double>(coverage.elapsed_time).count(), statistics.scanned_line_count,
                     statistics.scanned_byte_count, statistics.matched_line_count);
}

HttpResponse attach_positions(HttpResponse response, const Positions& positions) {
  add_positions_header(response, positions);
  return response;
}

}  // namespace wintrail
