// The input is a query, then a NUL, then a message for the query's stages to parse, which is also a shard's counts.
#include <absl/strings/ascii.h>

#include <boost/json/parse.hpp>

#include "common/utf8.h"
#include "part/id_token.h"
#include "query/logql/formatter.h"
#include "query/logql/parser.h"
#include "query/metric/metric_evaluator.h"
#include "query/pipeline/scan_plan.h"
#include "query/series_table.h"
#include "query/shard/line_renderer.h"
#include "query/work_guard.h"
#include "server/label_parsers.h"

namespace wintrail {
namespace {

// Scans skip the rows that lack what a filter says it requires.
void check_requirements(const MessagePredicate& filter, std::string_view message) {
  if (filter.searches_fields()) return;
  const std::string text(message);
  const auto contains_substring = [&](const RequiredLiteral& literal) {
    return (literal.ignores_case ? absl::AsciiStrToLower(text) : text).find(literal.text) != std::string::npos;
  };
  if (!filter.is_found_in(message)) {
    for (const RequiredLiteral& literal : filter.get_substrings())
      WINTRAIL_CHECK(!literal.is_sufficient || !contains_substring(literal), "{} does not match", message);
    return;
  }
  const std::vector<std::string_view> tokens = find_id_tokens(message);
  const auto contains_tokens = [&](const std::vector<std::string>& required) {
    return std::ranges::all_of(required, [&](std::string_view token) { return std::ranges::count(tokens, token) > 0; });
  };
  WINTRAIL_CHECK(filter.get_substrings().empty() || std::ranges::any_of(filter.get_substrings(), contains_substring),
                 "the match {} has no required substring", message);
  WINTRAIL_CHECK(filter.get_id_token_sets().empty() || std::ranges::any_of(filter.get_id_token_sets(), contains_tokens),
                 "the match {} has no required id tokens", message);
}

void run_log_query(std::string_view query, std::string_view message, logql::Dialect dialect) {
  const ScanPlan plan = make_scan_plan(logql::parse_log_query(query, dialect));
  QueryMemory memory({}, std::make_shared<std::atomic<uint64_t>>(0));
  const WorkGuard guard(memory, kNeverCancelled);
  for (const MessagePredicate& filter : plan.message_filters) check_requirements(filter, repair_utf8(message));
  LogLine line;
  const Field field{"host", "h1"};
  line.load_row({1, "api", "info", "", {&field, 1}}, dialect);
  line.set_message(message);
  if (!plan.run_all_stages(line)) return;
  for (const LineFormat format : {LineFormat::kNative, LineFormat::kLokiCategorized}) {
    std::string text;
    LineRenderer(format, false).append_text(text, line, {});
    boost::json::error_code error;
    boost::json::parse(text, error);
    WINTRAIL_CHECK(!error, "rendered invalid JSON: {}", text);
  }
}

void check_formatting(std::string_view query) {
  const std::string text = logql::format_query(query);
  if (text.size() > logql::kMaxQueryBytes) return;
  std::string repeated_text;
  const Status status = capture_failure([&] { repeated_text = logql::format_query(text); });
  WINTRAIL_CHECK(status && repeated_text == text, "formatting {} again gives {}", text, repeated_text);
}

void run_metric_query(std::string_view query, std::string_view reply, logql::Dialect dialect) {
  const MetricPlan plan = make_metric_plan({std::string(query), 0, 5'000'000'000, 1s, false, dialect});
  // Shards parse this text again.
  for (const CountScan& scan : plan.scans) {
    WINTRAIL_CHECK(capture_failure([&] { logql::parse_log_query(scan.query); }), "cannot parse {}", scan.query);
  }
  QueryMemory memory({}, std::make_shared<std::atomic<uint64_t>>(0));
  std::deque<CountMerger> results;
  for (const CountScan& scan : plan.scans) {
    SeriesTable table(memory, kNeverCancelled, scan.accumulation);
    for (const auto& [key, bucket] : {std::pair("a=1\xff", 0U), std::pair("a=1\xff", 3U), std::pair("a=2\xff", 1U)}) {
      if (scan.accumulation == Accumulation::kCount) {
        table.add_count(key, {bucket, 2});
      } else {
        table.add_values(table.find_series(key), bucket, std::array{1.5, -2.0 * bucket}, std::array<SampleKey, 2>{});
      }
    }
    CountMerger& merger = results.emplace_back(scan, memory, kNeverCancelled);
    const SharedBytes counts(resolve_tied_samples(table.encode_counts(), scan.accumulation, memory, kNeverCancelled));
    merger.add_result(encode_count_result(counts, /*is_truncated=*/false));
    merger.add_result(encode_count_result(SharedBytes(std::string(reply)), /*is_truncated=*/false));
    merger.add_result(merger.encode_result());
  }
  evaluate_metric(plan, results, 1000, memory, kNeverCancelled);
}

}  // namespace
}  // namespace wintrail

extern "C" int LLVMFuzzerTestOneInput(const uint8_t* data, size_t size) {
  const std::string_view input(reinterpret_cast<const char*>(data), size);
  const std::string_view query = input.substr(0, input.find('\0'));
  const std::string_view remainder = input.substr(std::min(query.size() + 1, size));
  (void)wintrail::capture_failure([&] { wintrail::check_formatting(query); });
  (void)wintrail::capture_failure(
      [&] { wintrail::LabelParsers(remainder, /*has_json_error=*/true).find_parser(query); });
  for (const auto dialect : {wintrail::logql::Dialect::kNative, wintrail::logql::Dialect::kLoki}) {
    (void)wintrail::capture_failure([&] { wintrail::run_log_query(query, remainder, dialect); });
    (void)wintrail::capture_failure([&] { wintrail::run_metric_query(query, remainder, dialect); });
  }
  return 0;
}
