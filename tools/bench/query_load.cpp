#include "bench/query_load.h"

#include <cmath>
#include <numeric>

#include "bench/checked_query.h"

namespace wintrail::bench {
namespace {

constexpr Duration kLivenessTimeout = 750ms;
constexpr int kMaxSampleDraws = 20;

Series draw_series(const std::vector<double>& weights, Random& random) {
  double remaining = random.draw_fraction() * std::accumulate(weights.begin(), weights.end(), 0.0);
  size_t index = 0;
  while (index + 1 < kQuerySeries.size() && remaining >= weights[index]) remaining -= weights[index++];
  return kQuerySeries[index];
}

// make_query(line) returns null for a line that does not suit it.
std::unique_ptr<CheckedQuery> draw_line_query(const Ledger& ledger, Random& random, auto make_query) {
  for (int draw = 0; draw < kMaxSampleDraws; ++draw) {
    const std::optional<std::string> line = ledger.draw_sampled_line(random, get_now_ns());
    if (auto query = line ? make_query(*line) : nullptr) return query;
  }
  return nullptr;
}

// Samples by traffic, among the services that the query applies to.
std::optional<ServiceIndex> draw_service(Series series, const Ledger& ledger, Random& random) {
  const bool needs_requests =
      series == Series::kStatusByRoute || series == Series::kCustomerLines || series == Series::kPercentile;
  for (int draw = 0; draw < kMaxSampleDraws; ++draw) {
    const std::optional<ServiceIndex> service = ledger.draw_service(random);
    if (!service || !needs_requests || ledger.get_request_format(*service) != RequestFormat::kNone) return service;
  }
  return std::nullopt;
}

// Returns null if nothing suitable has been sent yet.
std::unique_ptr<CheckedQuery> draw_query(Series series, const Ledger& ledger, Random& random) {
  const std::optional<ServiceIndex> service = draw_service(series, ledger, random);
  if (!service) return nullptr;
  const int64_t now_ns = get_now_ns();
  switch (series) {
    case Series::kNewestLines:
      return make_newest_lines_query(ledger, *service, LineFilter::kAll, now_ns);
    case Series::kNewestErrors:
      return make_newest_lines_query(ledger, *service, LineFilter::kErrorsWithSearchTerm, now_ns);
    case Series::kLevelCounts:
      return make_level_counts_query(ledger, *service, now_ns);
    case Series::kSubstringCount:
      return make_substring_count_query(ledger, *service, random.draw_below(kSearchTerms.size()), now_ns);
    case Series::kTopErrors:
      return make_top_errors_query(ledger, now_ns);
    case Series::kErrorsByHost:
      return make_errors_by_host_query(ledger, *service, now_ns);
    case Series::kStatusByRoute:
      return make_status_by_route_query(ledger, *service, now_ns);
    case Series::kCustomerLines:
      return make_newest_lines_query(ledger, *service, LineFilter::kTrackedCustomer, now_ns);
    case Series::kTopStatuses:
      return make_top_statuses_query(ledger, now_ns);
    case Series::kPercentile:
      return make_percentile_query(ledger, *service, now_ns);
    case Series::kFullScan:
      return make_full_scan_query(ledger, random.draw_below(kSearchTerms.size()), now_ns);
    default:
      return draw_line_query(ledger, random, [&](std::string_view line) { return make_id_lookup_query(ledger, line); });
  }
}

std::unique_ptr<CheckedQuery> draw_new_query(Series series, const Ledger& ledger, Random& random) {
  const bool uses_line = series == Series::kNewestErrors || series == Series::kCustomerLines ||
                         (series == Series::kIdLookup && random.draw_below(2) == 0);
  const auto make_query = [&](std::string_view line) {
    if (series == Series::kIdLookup) return make_id_lookup_query(ledger, line, /*is_substring=*/true);
    return series == Series::kCustomerLines ? make_customer_lines_query(ledger, line)
                                            : make_phrase_lines_query(ledger, line, random);
  };
  std::unique_ptr<CheckedQuery> query =
      uses_line ? draw_line_query(ledger, random, make_query) : draw_query(series, ledger, random);
  if (query) query->add_unique_matcher(random);
  return query;
}

Task<Ok> run_query(LoadContext context, std::unique_ptr<CheckedQuery> query, Series series, size_t gateway,
                   int64_t due_ns, Duration timeout) {
  const auto [attempt, has_any_gateway_failed] = co_await context.gateways.fetch_with_failover(
      "/api/v1/query", query->get_parameters(), gateway, {.liveness = kLivenessTimeout, .total = timeout});
  if (attempt.has_status(503)) series = Series::kQueryRefused;
  if (has_any_gateway_failed) series = Series::kQueryGatewayFailed;
  context.recorder.record_latency(series, due_ns, attempt.end_ns);
  if (!attempt.has_status(200)) {
    context.recorder.record_problem(
        Counter::kFailedQueries, 1,
        fmt::format("{}: {}", query->get_parameters().front().second, attempt.describe_failure()));
    co_return Ok{};
  }
  const CheckResult result = query->check_response(attempt.response->body);
  context.recorder.add_count(Counter::kCheckedAnswers);
  if (!result.is_correct()) context.recorder.record_problem(Counter::kWrongAnswers, 1, result.problem);
  co_return Ok{};
}

}  // namespace

Task<> run_query_load(LoadContext context, QueryLoadOptions options) {
  Random random(options.seed != 0 ? options.seed : context.runtime.draw_random());
  TaskGroup<Ok> queries(context.runtime);
  int64_t due_ns = context.schedule.start_ns + options.delay.count();
  int64_t scan_due_ns = options.full_scan_interval > 0s ? due_ns + options.full_scan_interval.count() : INT64_MAX;
  while (co_await wait_until_due(context, std::min(due_ns, scan_due_ns))) {
    const Series series = scan_due_ns < due_ns ? Series::kFullScan : draw_series(options.weights, random);
    // The number of a query's draws depends on the ledger, and must not change the later queries.
    Random query_random(random.draw_bits());
    if (std::unique_ptr<CheckedQuery> query =
            (options.are_queries_new ? draw_new_query : draw_query)(series, context.ledger, query_random)) {
      if (series == Series::kIdLookup && query_random.draw_fraction() < options.absent_id_fraction)
        query = make_absent_id_query(*query, query_random);
      queries.spawn_task(run_query(context, std::move(query), series, query_random.draw_bits(),
                                   std::min(due_ns, scan_due_ns), options.timeout));
    }
    // Discards the results of finished queries.
    while (co_await queries.wait_for_result(TimePoint::min())) continue;
    if (series == Series::kFullScan) {
      scan_due_ns += options.full_scan_interval.count();
    } else {
      due_ns += static_cast<int64_t>(-std::log1p(-random.draw_fraction()) / options.queries_per_second * kSecondNs);
    }
  }
  while (!queries.empty()) co_await queries.wait_for_result();
}

}  // namespace wintrail::bench
