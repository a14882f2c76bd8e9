// The input is a query, then a NUL, then a message for the query's stages to parse.
#include <boost/json/parse.hpp>

#include "query/gateway/metric_evaluator.h"
#include "query/logql/parser.h"
#include "query/pipeline/scan_plan.h"
#include "query/shard/line_renderer.h"

namespace wintrail {
namespace {

void run_log_query(std::string_view query, std::string_view message) {
  const ScanPlan plan = make_scan_plan(logql::parse_log_query(query));
  for (const MessagePredicate& filter : plan.message_filters) filter.matches_message(message);
  LogLine line;
  const Field field{"host", "h1"};
  line.load_row({1, "api", "info", "", {&field, 1}});
  line.set_message(message);
  if (!plan.run_stages(line, plan.line_stages.size())) return;
  for (const LineFormat format : {LineFormat::kNative, LineFormat::kLokiCategorized}) {
    std::string text;
    append_line_text(text, line, {}, format);
    boost::json::error_code error;
    boost::json::parse(text, error);
    WINTRAIL_CHECK(!error, "rendered invalid JSON: {}", text);
  }
}

void run_metric_query(std::string_view query) {
  const MetricPlan plan = make_metric_plan({std::string(query), 0, 5'000'000'000, 1s});
  // Shards parse this text again.
  for (const CountScan& scan : plan.scans) {
    WINTRAIL_CHECK(capture_failure([&] { logql::parse_log_query(scan.query); }), "cannot parse {}", scan.query);
  }
  const std::vector<SeriesCounts> counts = {{"a=1\xff", {{0, 1}, {3, 2}}}, {"a=2\xff", {{1, 5}}}};
  QueryMemory memory({}, std::make_shared<std::atomic<uint64_t>>(0));
  evaluate_metric(plan, std::vector(plan.scans.size(), counts), memory);
}

}  // namespace
}  // namespace wintrail

extern "C" int LLVMFuzzerTestOneInput(const uint8_t* data, size_t size) {
  const std::string_view input(reinterpret_cast<const char*>(data), size);
  const std::string_view query = input.substr(0, input.find('\0'));
  (void)wintrail::capture_failure(
      [&] { wintrail::run_log_query(query, input.substr(std::min(query.size() + 1, size))); });
  (void)wintrail::capture_failure([&] { wintrail::run_metric_query(query); });
  return 0;
}
